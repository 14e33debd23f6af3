"""isolated-shard-policy: `policy peers off` binds a shard that is cut off from the control group,
or exits with 3.

Two of four trackers are cut off from the others, and have the quorum of the title's shard. While
the operator cannot reach them, the command must exit with 3 and name them. Once the operator can,
it must exit with 0 and stop the peer traffic. With --control, there is no partition.
"""

import threading
import time

from harness.http_client import send_json_request
from harness.network import set_firewall
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition, wait_until
from isolated_shard_support import isolate_trackers, publish_isolable_title, start_trackers

BYTES_PER_SECOND, TITLE_SECONDS = 62_500, 900
PUBLISH_OPTIONS = ["--bitrate", 0.5, "--piece-bytes", 4 * BYTES_PER_SECOND]
CUTOFF_SECONDS, OBSERVATION_SECONDS = 20, 30
OPERATOR_GROUP_ID = 47100


def check_switch() -> tuple[bool, str]:
    cluster = start_trackers()
    cluster.start_followers(1)
    title_bytes = TITLE_SECONDS * BYTES_PER_SECOND
    name, content, minority = publish_isolable_title(cluster, title_bytes, *PUBLISH_OPTIONS)
    cluster.account.wait_for_descriptor(name, 1)
    source = cluster.start_viewer(name, "--local-address", "127.0.1.1")
    require_condition(source.read_file(timeout_s=200)[1] == content, "the title does not play")
    viewer = cluster.start_viewer(name, "--local-address", "127.0.1.2")

    def play_title() -> None:
        for second in range(TITLE_SECONDS):
            viewer.read_range(second * BYTES_PER_SECOND, BYTES_PER_SECOND)
            time.sleep(0.5)

    def get_peer_bytes() -> int:
        diagnostics = send_json_request(viewer.get_url("/.sowatch/diagnostics"))[1]
        return int(diagnostics["statistics"]["peer_bytes"])

    def measure_peer_bytes() -> int:
        time.sleep(CUTOFF_SECONDS)
        first_count = get_peer_bytes()
        time.sleep(OBSERVATION_SECONDS)
        return get_peer_bytes() - first_count

    threading.Thread(target=play_title, daemon=True).start()
    wait_until(get_peer_bytes, "peer traffic", 90, 1)
    is_failure_reported = True
    if not IS_CONTROL:
        isolate_trackers(cluster, minority)
        addresses = ", ".join(tracker.address for tracker in minority)
        rule = f"meta skgid {OPERATOR_GROUP_ID} ip daddr {{ {addresses} }} drop"
        set_firewall(rule, hook="output")
        prefix = ["setpriv", f"--regid={OPERATOR_GROUP_ID}", "--keep-groups"]
        failure = cluster.run_sowatch("policy", "peers", "off", prefix=prefix, check=False)
        is_failure_reported = failure.returncode == 3 and all(
            tracker.url in failure.stderr for tracker in minority
        )
        require_condition(measure_peer_bytes(), "the cut-off shard assigns no peers")
    exit_status = cluster.run_sowatch("policy", "peers", "off", check=False).returncode
    byte_count = measure_peer_bytes()
    return is_failure_reported and exit_status == 0 and byte_count == 0, (
        f"the undelivered policy was reported: {is_failure_reported}; the repetition exits with"
        f" {exit_status}, and {byte_count} bytes then came from peers"
    )


run_test(check_switch, seconds=220, cores=1)
