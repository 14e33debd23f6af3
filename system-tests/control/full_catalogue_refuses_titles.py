"""title-count-heap: ten times the planned 40,000 titles either fit in 2 GiB or are refused.

Titles are registered in batches until one is refused, which must name the remedy, and may not
happen below three times the planned number. A title is then withdrawn, and all trackers are killed.
They must return with every acknowledged title.

With --control, only 40,000 titles are registered.
"""

import signal

from harness.cluster import Cluster
from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, require_condition

PLANNED_TITLE_COUNT, BATCH_SIZE = 40_000, 500
TITLE_COUNT = PLANNED_TITLE_COUNT * (1 if IS_CONTROL else 10)


def register_titles(cluster: Cluster) -> int:
    """Returns the number of acknowledged titles."""
    leader = cluster.wait_for_leader()
    for start in range(0, TITLE_COUNT, BATCH_SIZE):
        titles = [create_registration(f"title-{n}") for n in range(start, start + BATCH_SIZE)]
        status, body = leader.call_api("POST", "/v1/catalogue/registrations", {"titles": titles})
        if status != 200:
            log_message(f"after {start} titles: {status} {body}")
            require_condition(status == 413 and "-Xmx" in str(body), f"unclear: {status} {body}")
            return start
    return TITLE_COUNT


def check_catalogue() -> tuple[bool, str]:
    cluster = Cluster(java_options={"tracker": "-Xms2g -Xmx2g"}, shard_count=3)
    cluster.start_trackers()
    title_count = register_titles(cluster)
    cluster.run_sowatch("policy", "withdraw-title", "title-0")
    exited = [each.name for each in cluster.trackers.values() if not each.is_running()]
    for tracker in cluster.trackers.values():
        tracker.stop_process(signal.SIGKILL)
    for tracker in cluster.trackers.values():
        tracker.start_process()
    cluster.wait_until_ready()
    record_count = len(cluster.wait_for_leader().list_records())
    return (
        not exited and record_count == title_count >= min(TITLE_COUNT, 3 * PLANNED_TITLE_COUNT),
        f"{title_count} titles were acknowledged, and {record_count} remain after a restart;"
        f" trackers that exited: {exited}",
    )


run_test(check_catalogue, seconds=300, cores=4)
