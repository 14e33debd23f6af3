"""A server and an account service of the latest release accept a cut-off shard's tickets, and
refuse a revoked user.
"""

import time

import topology
from harness.builds import LATEST_RELEASE
from harness.http_client import send_request
from harness.identity_provider import IdentityProvider
from harness.script import run_test
from harness.waiting import poll_until, require_condition, wait_until
from isolated_shard_support import isolate_trackers, publish_isolable_title, start_trackers
from protocol.client import list_assignments
from protocol.grants import format_ticket

# After this time a tracker without a control leader counts its policy as unconfirmed.
STALE_SECONDS = 20


def check_followers() -> tuple[bool, str]:
    provider = IdentityProvider()
    cluster = start_trackers()
    server = cluster.add_server(1)
    account = cluster.add_account_service(login=provider.login)
    for follower in (server, account):
        follower.build = LATEST_RELEASE
        follower.start_process()
        follower.wait_until_ready()
    topology.TITLE, content, minority = publish_isolable_title(cluster, 1_000_000)
    isolate_trackers(cluster, minority)
    time.sleep(STALE_SECONDS)
    user = topology.User(cluster, provider, "alice")
    url = f"https://{server.config['listen_address']}/v1/titles/{user.client.title_id}/pieces/0"

    def fetch_assignments():
        reply = user.client.send_exchange("JOIN", 10, demand=user.client.build_demand())
        return list_assignments(reply)

    assignment = wait_until(fetch_assignments, "a ticket", 60, 1)[0]
    require_condition(assignment["ticket"][16] == "9", "the ticket does not name its viewer")
    headers = {"Authorization": f"Sowatch-Ticket {format_ticket(assignment)}"}
    is_served = send_request(url, headers=headers) == (200, content)
    cluster.run_sowatch("subject", "revoke", "alice")
    is_refused = poll_until(
        lambda: (user.probe_account(account), user.probe_server(server)) == (False, False), 60
    )
    return is_served and is_refused, f"ticket served: {is_served}; then refused: {is_refused}"


run_test(check_followers, seconds=150, cores=1)
