"""Viewers from `sowatch lab run` as background load, and a probe that measures how a well-behaved
new viewer is served.
"""

import collections
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness.lab import Lab
from harness.peers import create_client, get_shard_count
from harness.waiting import SetupError, require_condition, wait_until
from protocol.client import FIRST_VIEWER_ID
from protocol.messages import build_server_holdings
from topology import register_title

PROBE_ADDRESS = "127.99.0.1"
PROBE_SERVER_ID = 4_000_000_000
BACKGROUND_TITLE_COUNT = 60
BACKGROUND_SCENARIO = f"""warm_up: 30s
network: {{isps: 6, groups: 120}}
catalogue: {{titles: {BACKGROUND_TITLE_COUNT}}}
servers: {{classes: {{standard: {{clusters: 10, machines: 1}}}}}}
"""


def start_background_load(cluster, viewer_count):
    """Returns once the trackers count most of the viewers. They run for 10 minutes."""
    for index in range(BACKGROUND_TITLE_COUNT):
        register_title(cluster, f"background-{index}")
    scenario_text = BACKGROUND_SCENARIO + f"viewers: {{count: {viewer_count}}}\n"
    lab = Lab(cluster, scenario_text, "-Xms256m -Xmx768m", "--threads", 1, "--duration", 600)

    def has_started():
        require_condition(lab.is_running(), "sowatch lab run has exited")
        return count_viewers(cluster) > 0.7 * viewer_count

    wait_until(has_started, "the background viewers", 120, 0.25)
    time.sleep(20)


def count_viewers(cluster):
    return sum(
        group.get("viewer_count") or 0 for group in cluster.call_api("GET", "/v1/status")["groups"]
    )


def list_busy_seconds(cluster):
    """Returns the busy time of each serving thread of each tracker."""
    return [
        value
        for tracker in cluster.trackers.values()
        for name, value in tracker.fetch_metrics().items()
        if "serving_busy_seconds_total" in name
    ]


class JoinProbe:
    """Sends each shard one JOIN a second from PROBE_ADDRESS, for a title whose server always has
    free slots.
    """

    def __init__(self, cluster):
        self.cluster = cluster
        self.title_id = register_title(cluster, "probe")
        self.viewer_ids = itertools.count(FIRST_VIEWER_ID + 1_000_000)
        for shard_id in range(get_shard_count(cluster)):
            server = create_client(
                cluster, PROBE_SERVER_ID, shard_id, PROBE_ADDRESS, is_server=True
            )
            server.set_offer(1000, build_server_holdings(self.title_id))
            server.start_heartbeats()

    def send_join(self, shard_id):
        viewer = create_client(
            self.cluster, next(self.viewer_ids), shard_id, PROBE_ADDRESS, title_id=self.title_id
        )
        return (
            viewer.send_exchange(
                "JOIN",
                timeout_seconds=3,
                demand={
                    "title_id": self.title_id,
                    "first_piece": 0,
                    "piece_count": 1,
                    "slot_count": 1,
                    "is_fallback": True,
                },
            )
            or {}
        )

    def measure_joins(self, label, duration_seconds):
        """Prints and returns (share of joins without a list, highest pace_ms)."""
        replies, deadline = [], time.monotonic() + duration_seconds
        start_busy_seconds = list_busy_seconds(self.cluster)
        with ThreadPoolExecutor(get_shard_count(self.cluster)) as executor:
            while time.monotonic() < deadline:
                replies += executor.map(self.send_join, range(get_shard_count(self.cluster)))
                time.sleep(1)
        reasons = [
            reply.get("refusal", {}).get("reason", "no reply")
            for reply in replies
            if "list" not in reply
        ]
        pace_ms = max(reply.get("pace_ms", 0) for reply in replies)
        busy_seconds = max(
            (
                end - start
                for start, end in zip(start_busy_seconds, list_busy_seconds(self.cluster))
            ),
            default=0,
        )
        print(
            f"{label}: {len(reasons)} of {len(replies)} joins got no list "
            f"{dict(collections.Counter(reasons))}; highest pace_ms {pace_ms}; the busiest serving "
            f"thread was {busy_seconds / duration_seconds:.0%} busy"
        )
        return len(reasons) / len(replies), pace_ms

    def require_baseline(self):
        if all(self.measure_joins("baseline", 10)[0] > 0.05 for _ in range(4)):
            raise SetupError("joins are refused before the trigger, so the machine is too busy")
