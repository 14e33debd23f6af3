"""The audit's trackers, each with its own network namespace and its own ext4 loop device."""

import contextlib
import ipaddress

from harness.cluster import Cluster
from harness.content import create_registration
from harness.peers import get_datagram_endpoint
from harness.waiting import wait_until
from protocol.encoding import parse_endpoint
from protocol.grants import CONTENT_TAG_BYTES
from tracker_disk import TrackerDisk

SHARD_COUNT = 6
NETWORK = "10.77.0"
CLIENT_ADDRESS = f"{NETWORK}.254"
# Trackers have a lower priority, so that they cannot starve the audit's clients. Linux may
# schedule each session as a group, which has a nice value of its own.
LOW_PRIORITY_PREFIX = ["sh", "-c", 'echo 10 >/proc/self/autogroup; exec nice -n 10 "$@"', "sh"]


class AdminError(Exception):
    """An admin API request failed or timed out."""


class Testbed:
    """`trackers` is replaced, never changed, since several threads read it."""

    def __init__(self, history, tracker_settings):
        self.history = history
        self.cluster = Cluster(
            uses_tls=True,
            has_exchange=True,
            has_hosts=True,
            tracker_network=NETWORK,
            java_options={"tracker": "-Xms512m -Xmx1g"},
            **{
                "shard_count": SHARD_COUNT,
                "serving_thread_count": 2,
                "snapshot_threshold_mib": 1,
                **tracker_settings,
            },
        )
        self.trackers, self.disks = [], {}
        self.content_tags = {}

    def configure_tracker(self, seed_ids):
        tracker = self.cluster.add_tracker(len(self.disks) + 1, seed_ids)
        tracker.prefix = LOW_PRIORITY_PREFIX
        self.disks[tracker] = TrackerDisk(tracker)
        self.trackers = [*self.trackers, tracker]
        return tracker

    def found_cluster(self, tracker_count):
        for _ in range(tracker_count):
            self.configure_tracker(range(1, tracker_count + 1))
        self.cluster.found_cluster()

    def retire_tracker(self, tracker):
        tracker.stop_process()
        self.trackers = [other for other in self.trackers if other is not tracker]
        del self.cluster.trackers[tracker.node_id]
        self.disks[tracker].remove_disk()

    def list_datagram_endpoints(self, shard_id):
        return [get_datagram_endpoint(tracker, shard_id) for tracker in self.trackers]

    def run_admin_command(self, *arguments):
        """Runs a `sowatch` subcommand as an operator, and prints its output."""
        result = self.cluster.run_sowatch(
            *arguments, trackers=self.cluster.list_running_trackers(), check=False, timeout_s=180
        )
        print((result.stdout + result.stderr).strip())

    def call_tracker(self, tracker, method, path, body=None, headers=None):
        status, content = tracker.call_api(method, path, body, timeout_s=4, headers=headers)
        if status != 200:
            raise AdminError(
                f"{method} {path} on {tracker.name}: status {status} {str(content)[:300]}"
            )
        return content

    def call_any_tracker(self, method, path, body=None):
        errors = []
        for tracker in self.cluster.list_running_trackers():
            try:
                return self.call_tracker(tracker, method, path, body)
            except AdminError as error:
                errors.append(str(error))
        raise AdminError(f"no tracker answered {method} {path}: {errors}")

    def register_title(self, name):
        """Returns the title's id."""
        body = create_registration(
            name, byte_count=300_000_000, piece_bytes=2_000_000, piece_duration_ms=4000
        )
        title_id = self.call_any_tracker("POST", "/v1/titles", body)["title"]["id"]
        self.content_tags[title_id] = bytes.fromhex(body["manifest_digest"])[:CONTENT_TAG_BYTES]
        self.history.record_event(
            "title", title_id=title_id, content_tag=self.content_tags[title_id].hex()
        )
        return title_id

    def fetch_routes(self):
        """Returns (routing_version, replicas) by shard id."""
        directory = self.call_any_tracker("GET", "/v1/directory")
        return {
            shard_id: (int(directory["routing_version"]), list(map(parse_endpoint, replicas)))
            for shard_id, replicas in enumerate(directory["shard_replicas"])
        }

    def fetch_group_names(self):
        """Waits for the first map. Returns the PID of 8 addresses in each PID, by address."""

        def fetch_prefixes():
            with contextlib.suppress(AdminError):
                groups = self.call_any_tracker("GET", "/alto/network-map")["network-map"]
                prefixes = {
                    name: group["ipv4"][0] for name, group in groups.items() if group.get("ipv4")
                }
                return len(prefixes) > 1 and prefixes

        return {
            str(ipaddress.ip_network(prefix)[host]): name
            for name, prefix in wait_until(fetch_prefixes, "the first map", 60, 0.5).items()
            for host in range(1, 9)
        }

    def fetch_member_ids(self):
        """Returns None if no tracker answers."""
        status = self.cluster.fetch_status()
        return status and {node["id"] for node in status["nodes"]}

    def is_ready(self):
        """Returns whether the members are `trackers`, and each group has a leader and 3 voters."""
        status = self.cluster.fetch_status()
        return bool(
            status
            and status["are_trackers_ready"]
            and {node["id"] for node in status["nodes"]}
            == {tracker.node_id for tracker in self.trackers}
            and all(len(group["roles"]) == 3 for group in status["groups"])
        )

    def find_leader(self, group_id):
        """Returns the tracker that leads `group_id`, or the first tracker if none is known to."""
        return self.cluster.find_leader(group_id) or self.trackers[0]
