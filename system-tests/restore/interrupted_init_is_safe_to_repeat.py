"""`cluster init --from` is killed together with every tracker, at several stages.

After the restart the trackers must have the whole backup or nothing, and a repetition must give
the whole backup. The backup has 5,000 titles, so its table takes several log entries.

With --control, nothing is killed.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, wait_until
from topology import create_cluster, push_generated_map

TITLE_COUNT = 5_000
BATCH_SIZE = 500

# The file whose appearance starts the delay, the delay, and whether its tracker's disk is lost.
STAGES = [
    ("maps/*.staged", 0, False),
    ("control-table.gz", 0, False),
    ("control-table.gz", 0, True),
    ("control-table.gz", 0.3, True),
    ("control-table.gz", 1, False),
    ("control-table.gz", 1.5, False),
    ("control-table.gz", 2, False),
    ("control-table.gz", 3, False),
]


def write_backup(cluster):
    for first in range(0, TITLE_COUNT, BATCH_SIZE):
        titles = [
            {
                "name": f"title-{index}",
                "manifest_digest": f"{index:064x}",
                "byte_count": 1_000,
                "piece_bytes": 1_000,
                "piece_duration_ms": 1_000,
            }
            for index in range(first, first + BATCH_SIZE)
        ]
        cluster.call_api("POST", "/v1/catalogue/registrations", {"titles": titles})
    push_generated_map(cluster)
    cluster.run_sowatch("policy", "server-price", 7)
    cluster.run_sowatch("backup", "backup.zip")


def read_state(tracker):
    """Returns None for each part that the tracker refuses to give."""
    titles, policy, maps = map(tracker.fetch_json, ["/v1/titles", "/v1/policy", "/v1/maps"])
    return (
        None if titles is None else len(titles),
        policy and policy["server_price"],
        maps and maps["summary"]["prefix_count"],
    )


def start_trackers(trackers):
    for tracker in trackers:
        tracker.start_process()
    wait_until(lambda: all(each.is_alive() for each in trackers), "the admin APIs")


def interrupt_init(cluster, trackers, pattern, delay_s, loses_disk):
    command = cluster.start_sowatch("cluster", "init", "--from", "backup.zip")
    first = trackers[0]
    wait_until(lambda: any(first.data_directory.glob(pattern)), pattern, interval_s=0.001)
    time.sleep(delay_s)
    for process in [*trackers, command]:
        process.stop_process()
    if loses_disk:
        first.erase_data()
    start_trackers(trackers)


def check_repetitions():
    cluster = create_cluster(shard_count=1)
    trackers = cluster.start_trackers()
    write_backup(cluster)
    expected = read_state(trackers[0])
    failures = []
    for stage in STAGES:
        cluster.destroy_trackers()
        start_trackers(trackers)
        if not IS_CONTROL:
            interrupt_init(cluster, trackers, *stage)
        interim = read_state(trackers[1])
        status = cluster.run_init("backup.zip", check=False).returncode
        states = {read_state(each) for each in trackers}
        log_message(f"{stage}: first {interim}; the repetition exits with {status}; then {states}")
        is_partial = any(part not in (None, whole) for part, whole in zip(interim, expected))
        if is_partial or status != 0 or states != {expected}:
            failures.append(stage)
    return not failures, f"stages that did not end with the whole backup {expected}: {failures}"


run_test(check_repetitions, seconds=150, cores=2)
