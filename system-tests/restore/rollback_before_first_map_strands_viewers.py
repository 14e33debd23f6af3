"""lost-first-map: viewers must get lists after a rollback to a time when the cluster had no map.

All trackers' disks are copied, a map is pushed, and a viewer gets a list from it. The disks are
rolled back while the server and the account service run. The viewer must get a list within 30 s.
With --control, the copies have an earlier map.
"""

import time

from harness.maps import create_cost_map, create_network_map, publish_maps
from harness.peers import create_descriptor_client
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from topology import create_cluster, publish_title, restart_with_copy

SERVER_ID = 1
POLL_SECONDS = 6


def push_cost(tracker, cost):
    network = create_network_map({"a": ["0.0.0.0/1"], "b": ["128.0.0.0/1"]})
    costs = create_cost_map("ab", lambda source, target: 1 if source == target else cost)
    return publish_maps(tracker, network, costs)


def request_source(cluster, map_version):
    credential = cluster.account.fetch_credential()
    descriptor = cluster.account.wait_for_descriptor("film", 1, credential)
    client = create_descriptor_client(credential, descriptor, "127.0.3.1")
    client.map_version = map_version
    return client.request_source("JOIN", 30)


def check_list():
    cluster = create_cluster(shard_count=1)
    trackers = cluster.start_trackers()
    cluster.start_followers(1)
    publish_title(cluster, "film")
    if IS_CONTROL:
        push_cost(trackers[0], 4)
    restart_with_copy(trackers, "data", "copy")
    cluster.wait_until_ready()
    version = push_cost(trackers[0], 5)
    time.sleep(POLL_SECONDS)
    require_condition(request_source(cluster, version) == SERVER_ID, "no list before the rollback")
    restart_with_copy(trackers, "copy", "data")
    cluster.wait_until_ready()
    source = request_source(cluster, version)
    return source == SERVER_ID, f"a viewer of map version {version} gets {source}"


run_test(check_list, seconds=75, cores=1)
