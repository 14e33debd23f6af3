"""stored-upstream-url: `map show` and `map history` give only the origin of an ALTO server's URL.

The previous release follows a directory whose URL has a token in its query, and the tracker is then
upgraded. Neither command may print the token. With --control, this release starts the subscription.
"""

import http.server
import signal

from harness.alto_server import MockAltoServer
from harness.builds import BUILD, PREVIOUS_RELEASE
from harness.cluster import Cluster
from harness.maps import create_cost_map, create_network_map, fetch_map_version
from harness.script import IS_CONTROL, run_test
from harness.waiting import wait_until

TOKEN = "c2VjcmV0LXRva2Vu"
PIDS = {"acme:a": ["10.1.0.0/16"], "acme:b": ["10.2.0.0/16"]}


class QueryAltoServer(MockAltoServer):
    """Accepts a query in each URL."""

    def serve_document(self, handler: http.server.BaseHTTPRequestHandler) -> None:
        handler.path = handler.path.partition("?")[0]
        super().serve_document(handler)


def check_output() -> tuple[bool, str]:
    build = BUILD if IS_CONTROL else PREVIOUS_RELEASE
    cluster = Cluster(shard_count=1, serving_thread_count=1, build=build)
    (tracker,) = cluster.start_trackers(1)
    costs = create_cost_map(PIDS, lambda source, target: 1 if source == target else 10)
    upstream = QueryAltoServer(create_network_map(PIDS), costs)
    cluster.run_sowatch("map", "follow", f"{upstream.directory_url}?token={TOKEN}")
    wait_until(lambda: fetch_map_version(tracker) > 0, "the first map")
    tracker.stop_process(signal.SIGTERM)
    tracker.build = cluster.build = BUILD
    tracker.start_process()
    cluster.wait_until_ready()
    outputs = {name: cluster.run_sowatch("map", name).stdout for name in ("show", "history")}
    command_names = [name for name, output in outputs.items() if TOKEN in output]
    return not command_names, f"`map` commands that print the token: {command_names}"


run_test(check_output, seconds=40, cores=0.5)
