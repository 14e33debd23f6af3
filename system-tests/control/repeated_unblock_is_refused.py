"""repeated-removal-404: a write that is repeated with the same headers must get its first result.

An offline peer is blocked, and then unblocked. The response to the unblocking counts as lost, so
the request is repeated on another tracker with the same two headers, as docs/openapi.yaml allows.
The repetition must succeed, since the write has taken effect. The same holds for the removal of a
drained PID that has left the map.

With --control the removals are not repeated.
"""

from harness.cluster import Cluster
from harness.maps import create_cost_map, create_network_map, publish_maps
from harness.script import IS_CONTROL, run_test
from harness.tracker import Tracker
from protocol.client import FIRST_VIEWER_ID

PEER_PATH = f"/v1/policy/excluded-sources/{FIRST_VIEWER_ID}"
GROUP_PATH = "/v1/policy/drained-groups/old"


def publish_groups(tracker: Tracker, second_name: str) -> None:
    prefixes = {"kept": ["10.1.0.0/16"], second_name: ["10.2.0.0/16"]}
    publish_maps(tracker, create_network_map(prefixes), create_cost_map(prefixes, lambda a, b: 1))


def check_repetitions() -> tuple[bool, str]:
    first, second, _ = Cluster(shard_count=1, serving_thread_count=1).start_trackers()
    publish_groups(first, "old")
    first.require_response("PUT", PEER_PATH, force="true")
    first.require_response("PUT", GROUP_PATH)
    publish_groups(first, "new")
    failures = []
    for path in (PEER_PATH, GROUP_PATH):
        headers = first.fetch_write_headers()
        first.require_response("DELETE", path, headers=headers)
        if not IS_CONTROL:
            status, body = second.call_api("DELETE", path, headers=headers)
            if status != 200:
                failures.append(f"{status} {body}")
    return not failures, f"{len(failures)} of 2 removals that took effect are refused: {failures}"


run_test(check_repetitions, seconds=25)
