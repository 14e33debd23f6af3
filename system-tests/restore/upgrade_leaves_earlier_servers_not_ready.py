"""upgrade-window: between the upgrade of the last tracker and that of the servers, the previous
release's servers must stay ready, and an acknowledged undo of a withdrawal must reach viewers.

With --control, the server and the account service are upgraded right after the trackers.
"""

import signal
import time

from harness.builds import BUILD, PREVIOUS_RELEASE
from harness.script import IS_CONTROL, run_test
from topology import create_cluster, publish_title

WINDOW_SECONDS = 60


def check_window():
    cluster = create_cluster(shard_count=1, build=PREVIOUS_RELEASE)
    [tracker] = cluster.start_trackers(1)
    cluster.start_followers(1, {"drain_seconds": 1})
    server = cluster.servers[1]
    contents = {"film": publish_title(cluster, "film")}
    cluster.run_sowatch("policy", "withdraw-title", "film")
    time.sleep(6)
    for service in (tracker, server, cluster.account) if IS_CONTROL else (tracker,):
        service.stop_process(signal.SIGTERM)
        service.build = BUILD
        service.start_process()
        service.wait_until_ready()
    cluster.build = BUILD
    cluster.run_sowatch("policy", "withdraw-title", "film", "--undo")
    contents["premiere"] = publish_title(cluster, "premiere")
    time.sleep(WINDOW_SECONDS)
    is_ready = server.is_ready()
    failed_names = [name for name in contents if cluster.read_title(name) != contents[name]]
    return (
        is_ready and not failed_names,
        f"the server is ready: {is_ready}; titles that do not play: {failed_names}",
    )


run_test(check_window, seconds=120, cores=1)
