"""pass-reuse: an access pass for one title fetches another title that has been given the same id.

All trackers lose their disks, and a new title is published under the same keys. With --control, it
is published beside the first.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.server import fetch_title_resource
from harness.waiting import log_message, require_condition, wait_until
from topology import create_cluster, publish_title


def check_pass():
    cluster = create_cluster()
    cluster.start_trackers()
    first_server = cluster.start_server(1)
    account = cluster.start_account_service()
    publish_title(cluster, "free")
    descriptor = account.wait_for_descriptor("free")
    if not IS_CONTROL:
        first_server.stop_process()
        account.stop_process()
        cluster.destroy_trackers()
        cluster.found_cluster()
    second_server = cluster.start_server(2)
    content = publish_title(cluster, "paid", "--content-directory", second_server.content_directory)
    log_message(f"the pass is for id {descriptor['title']['id']}; titles: {cluster.list_titles()}")
    wait_until(second_server.is_ready, "server 2")
    time.sleep(6)
    status, body = fetch_title_resource(
        second_server.config["listen_address"], descriptor, "pieces/0"
    )
    require_condition(status != 0, f"server 2 did not answer: {body}")
    figure = (
        f"a pass for 'free' got status {status}; the body is 'paid': {body == content},"
        " expected False"
    )
    return body != content, figure


run_test(check_pass, seconds=80)
