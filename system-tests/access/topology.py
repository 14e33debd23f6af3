"""This area's cluster, which has a login, and a user who talks to each of its processes."""

from pathlib import Path

from harness.cluster import KEY_FILE, Cluster
from harness.http_client import send_json_request
from harness.identity_provider import IdentityProvider
from harness.peers import create_descriptor_client
from harness.server import fetch_title_resource
from harness.waiting import wait_until
from protocol.client import get_refusal_reason
from protocol.credentials import Credential
from protocol.grants import format_access_pass, issue_access_pass, read_active_key

TITLE = "film"
PROBE_TIMEOUT_S = 3


def start_cluster(tracker_count=3, server_count=1, shard_count=1):
    """Returns the cluster, which has one account service, and its identity provider."""
    provider = IdentityProvider()
    cluster = Cluster(shard_count=shard_count, serving_thread_count=1)
    cluster.start_trackers(tracker_count)
    cluster.start_followers(server_count, login=provider.login)
    return cluster, provider


def request_credential(account, token):
    return send_json_request(
        f"{account.url}/v1/credentials", "POST", headers={"Sowatch-Login": token}
    )


class User:
    """Each `probe_` method returns whether the process grants TITLE, or None without a verdict."""

    def __init__(self, cluster, provider, subject):
        self.subject, self.token = subject, provider.issue_token(subject)
        _, grant = request_credential(cluster.account, self.token)
        self.credential = grant["credential"]

        def fetch_descriptor():
            status, descriptor = self.request_descriptor(cluster.account)
            return status == 200 and descriptor

        self.descriptor = wait_until(fetch_descriptor, f"a descriptor for {subject}")
        self.client = create_descriptor_client(
            self.credential, self.descriptor, "127.0.0.1", keeps_leases=False
        )

    def reissue_credential(self):
        """Uses the active key, also for a revoked user, whom no account service would answer."""
        active_key, peer_id = read_active_key(Path(KEY_FILE)), self.client.peer_id
        credential = Credential(active_key, peer_id, False, None, is_account_issued=True)
        access_pass = issue_access_pass(active_key, peer_id, self.client.title_id)
        with self.client.lock:
            self.client.credential, self.client.access_pass = credential, access_pass
        self.credential = credential.format_text()
        self.descriptor["access_pass"] = format_access_pass(access_pass)

    def request_descriptor(self, account):
        headers = {"Authorization": f"Bearer {self.credential}", "Sowatch-Login": self.token}
        url = f"{account.url}/v1/descriptor?title={TITLE}"
        return send_json_request(url, headers=headers, timeout_s=PROBE_TIMEOUT_S)

    def probe_account(self, account):
        return {200: True, 403: False}.get(self.request_descriptor(account)[0])

    def probe_server(self, server):
        endpoint = server.config["listen_address"]
        status, _ = fetch_title_resource(
            endpoint, self.descriptor, "pieces/0", timeout_s=PROBE_TIMEOUT_S
        )
        return {200: True, 401: False, 403: False}.get(status)

    def probe_shard(self):
        reply = self.client.send_exchange("JOIN", 1, demand=self.client.build_demand())
        if get_refusal_reason(reply) == "NOT_GRANTED":
            return False
        return True if reply and "acknowledgement" in reply else None
