"""share-cut-refuses-joins: a shard with many dormant peers admits viewers beside a large map.

docs/performance.md (Sizing) says that the heaps hold every viewer. The trackers have an eighth of
the documented 2 GiB, and the map takes the same part of that as 6,000 PIDs and 40,000 titles do.
Dormant peers register with the shard until it refuses the next one, and the map is then pushed.
Every second, a new viewer joins a title whose server has free slots.

In the variant upgrade, the latest release has the map and the peers, and the trackers are then
upgraded one at a time. With --control, the map is small.
"""

import signal

from full_shards import count_join_results, fill_shard
from harness.builds import BUILD, LATEST_RELEASE
from harness.cluster import Cluster
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import wait_until
from topology import publish_title, start_server, wait_for_stable_leaders

PID_COUNT = 100 if IS_CONTROL else 2_000
SHARD_ID = 0


def push_generated_map(cluster: Cluster) -> None:
    cluster.run_sowatch("map", "generate", "maps", "--groups", PID_COUNT, "--isps", 20)
    cluster.run_sowatch("map", "push", "maps/network-map.json", "maps/cost-map.json", "--yes")


def upgrade_trackers(cluster: Cluster) -> None:
    for tracker in cluster.trackers.values():
        tracker.stop_process(signal.SIGTERM)
        tracker.build = BUILD
        tracker.start_process()
        cluster.wait_until_stable()


def check_joins() -> tuple[bool, str]:
    is_upgrade = VARIANT == "upgrade"
    cluster = Cluster(
        java_options={"tracker": "-Xms256m -Xmx256m", "server": "-Xmx256m"},
        build=LATEST_RELEASE if is_upgrade else BUILD,
        shard_count=1,
    )
    cluster.start_trackers()
    wait_for_stable_leaders(cluster)
    title_id = publish_title(cluster, "film")
    start_server(cluster, 1, "127.0.20.1", 1000)
    cluster.servers[1].wait_until_ready()
    if is_upgrade:
        push_generated_map(cluster)
    peer_count = fill_shard(cluster, SHARD_ID)
    # The burst of registrations makes the leader pace joins for a while.
    wait_until(
        lambda: set(count_join_results(cluster, title_id, SHARD_ID, 10)) == {"list"},
        "10 s of lists before the trigger",
        90,
    )
    if is_upgrade:
        upgrade_trackers(cluster)
    else:
        push_generated_map(cluster)
    results = count_join_results(cluster, title_id, SHARD_ID, 40)
    return (
        not results["OVERLOADED"] and results["list"] > 0,
        f"with {peer_count} dormant peers, joins got {dict(results)}",
    )


run_test(check_joins, seconds=150, cores=2, variants=("upgrade",))
