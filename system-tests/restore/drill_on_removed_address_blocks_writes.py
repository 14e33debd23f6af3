"""drill-on-removed-address: a drill on a removed tracker's machine must not block admin writes.

Tracker 4 is removed and stopped. Production's backup is restored on its address, as a cluster of
one tracker with a new node id. With --control, the drill has another address.
"""

import time

from harness.script import IS_CONTROL, run_test
from topology import create_cluster

DRILL_NODE_ID = 9
CONTACT_SECONDS = 15


def check_writes() -> tuple[bool, str]:
    production = create_cluster(shard_count=1)
    removed_tracker = production.start_trackers(4)[3]
    production.run_sowatch("node", "remove", 4)
    production.wait_until_stable([1, 2, 3])
    removed_tracker.destroy_node()
    del production.trackers[4]
    production.run_sowatch("backup", "backup.zip")

    drill = create_cluster("drill-", shard_count=1)
    drill_tracker = drill.add_tracker(DRILL_NODE_ID, [DRILL_NODE_ID])
    if not IS_CONTROL:
        drill_tracker.change_address(removed_tracker.address)
        drill_tracker.config["seeds"] = {DRILL_NODE_ID: drill_tracker.config["replication_address"]}
    drill_tracker.start_process()
    drill.run_init("backup.zip")
    time.sleep(CONTACT_SECONDS)

    results = [
        cluster.run_sowatch("policy", "peers", "off", check=False)
        for cluster in (production, drill)
    ]
    return (
        all(each.returncode == 0 for each in results),
        f"production and the drill answered {[(each.returncode, each.stderr) for each in results]}",
    )


run_test(check_writes, seconds=90, cores=2)
