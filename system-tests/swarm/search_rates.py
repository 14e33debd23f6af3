"""swarm-11: the search for a server has the rates that docs/guarantees.md states.

The tracker and the only server are killed, and a viewer reads for 40 s. It must ask for a
descriptor every 2 s, and ask the server at most once a second. With --control, only the tracker is
killed, so that no search begins.
"""

import re
import time

from harness.drivers import ViewerHost, find_events
from harness.http_client import fetch_metrics
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import ACCOUNT_HEALTH_ADDRESS, publish_title, start_cluster

READ_SECONDS = 40
MIN_DESCRIPTOR_COUNT = 15
MAX_REQUESTS_PER_SECOND = 2  # The failed direct request, and the search's first.


def count_descriptor_requests():
    metrics = fetch_metrics(f"http://{ACCOUNT_HEALTH_ADDRESS}/metrics")
    return round(
        sum(
            value
            for name, value in metrics.items()
            if re.match(r'\w+requests_total\{.*"descriptor"', name)
        )
    )


def check_rates():
    cluster = start_cluster()
    publish_title(cluster, "film", 20)
    host = ViewerHost(cluster)
    host.start_viewer("viewer", "film", address="10.77.10.1")
    cluster.trackers[1].stop_process()
    if not IS_CONTROL:
        cluster.servers[1].stop_process()
    initial_count = count_descriptor_requests()
    if initial_count == 0:
        raise SetupError("the account service's metrics count no descriptor request")
    host.send_command("play", "viewer")
    time.sleep(READ_SECONDS)
    descriptor_count = count_descriptor_requests() - initial_count
    times = [failure["time"] for failure in find_events("failure")]
    peak_count = max(
        (sum(start <= other < start + 0.95 for other in times) for start in times), default=0
    )
    return not times or (
        descriptor_count >= MIN_DESCRIPTOR_COUNT and peak_count <= MAX_REQUESTS_PER_SECOND
    ), (
        f"{descriptor_count} descriptor requests in {READ_SECONDS} s, and up to {peak_count} "
        "failed requests to one server in a second; a search is expected to make "
        f"{READ_SECONDS // 2} and 1"
    )


run_test(check_rates, seconds=60, cores=0.5)
