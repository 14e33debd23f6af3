"""refused-servers: the shards that `shard grow` adds admit the fleet for which it accepted them.

Three trackers of 2 GiB have 6,000 PIDs, 40,000 titles and 3,000 modelled servers. `shard grow`
raises the number of shards from 3 to 24, and the servers register with the last one.

With --control, the cluster grows to 6 shards.
"""

import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from planned_fleet import SERVER_COUNT, count_refused_servers, publish_planned_map, register_titles

SHARD_COUNT = 6 if IS_CONTROL else 24


def check_admission() -> tuple[bool, str]:
    cluster = Cluster(java_options={"tracker": "-Xmx2g"}, shard_count=3)
    cluster.start_trackers()
    publish_planned_map(cluster)
    register_titles(cluster)
    server_ids = range(1, SERVER_COUNT + 1)
    refused_count = sum(count_refused_servers(cluster, server_ids, each) for each in range(3))
    time.sleep(10)
    cluster.run_sowatch("shard", "grow", SHARD_COUNT)
    cluster.wait_until_ready()
    time.sleep(10)
    refused_count += count_refused_servers(cluster, server_ids, SHARD_COUNT - 1)
    return not refused_count, f"{refused_count} of {SERVER_COUNT} servers were refused"


run_test(check_admission, seconds=120, cores=2)
