"""viewer-16: the gateway serves the URL that `watch` has printed, also if the JVM prefers IPv6.

The viewer runs with -Djava.net.preferIPv6Addresses=true. With --control it runs without that
option.
"""

from harness.player import request_range
from harness.script import IS_CONTROL, run_test
from topology import JAVA_OPTIONS, publish_title, start_cluster


def check_printed_url():
    cluster = start_cluster()
    content = publish_title(cluster, "film", 100_000)
    java_options = JAVA_OPTIONS + ("" if IS_CONTROL else " -Djava.net.preferIPv6Addresses=true")
    viewer = cluster.start_viewer(
        "film", name="viewer", environment={"SOWATCH_JAVA_OPTIONS": java_options}
    )
    response = request_range(viewer, 0).getresponse()
    return (
        response.read() == content,
        f"GET {viewer.url} has the status {response.status}; expected 206",
    )


run_test(check_printed_url, seconds=70, cores=0.5)
