"""survivor-follows-retired: a survivor that restarts must not adopt the retired trackers' table.

Trackers 2 and 3 are killed, and tracker 1 acknowledges a write after a forced recovery. While it is
down, the two start again and elect a leader. Then it starts, and its write must remain.

In the variant `reboot`, it has no watermarks, and needs `node recover` again. With --control, the
retired trackers stay down.
"""

import shutil
import time

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import poll_until, wait_until
from topology import create_cluster

PEER_ID = 100
WATERMARK_DIRECTORY = "/dev/shm/sowatch-root"


def check_survivor() -> tuple[bool, str]:
    cluster = create_cluster(shard_count=1)
    survivor, *retired = cluster.start_trackers()
    for tracker in retired:
        tracker.stop_process()
    time.sleep(5)
    cluster.run_sowatch("node", "recover", 2, 3, "--accept-data-loss", trackers=[survivor])
    wait_until(lambda: survivor.fetch_json("/v1/revision"), "a control leader")
    survivor.require_response("PUT", f"/v1/policy/excluded-sources/{PEER_ID}", force="true")
    time.sleep(2)
    survivor.stop_process()

    if not IS_CONTROL:
        for tracker in retired:
            tracker.start_process()
        wait_until(lambda: retired[0].fetch_json("/v1/revision", timeout_s=5), "a retired leader")
    if VARIANT == "reboot":
        shutil.rmtree(WATERMARK_DIRECTORY)
    survivor.start_process()
    wait_until(survivor.is_alive, "the survivor")
    if not poll_until(lambda: survivor.fetch_json("/v1/revision", timeout_s=5), 10):
        cluster.run_sowatch(
            "node", "recover", "--accept-data-loss", trackers=[survivor], check=False
        )

    def list_ready_ids() -> list[int]:
        return [each.node_id for each in cluster.trackers.values() if each.is_ready()]

    poll_until(lambda: list_ready_ids() == [survivor.node_id], 20)
    cluster.print_status([survivor])
    ready_ids = list_ready_ids()
    policy = wait_until(lambda: survivor.fetch_json("/v1/policy"), "the policy")
    has_write = PEER_ID in map(int, policy["excluded_source_ids"])
    return (
        has_write and ready_ids == [survivor.node_id],
        f"the write remains: {has_write}; ready trackers: {ready_ids}",
    )


run_test(check_survivor, seconds=80, cores=2, variants=("reboot",))
