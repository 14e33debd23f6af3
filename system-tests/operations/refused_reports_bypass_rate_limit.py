"""unlimited-refused-reports: a withdrawn title's pass does not exempt reports from the rate limit.

For 15 s, one viewer sends exchanges with two new reports each, as fast as a tracker answers. Its
pass names a withdrawn title. With --control, the title is not withdrawn.
"""

import time

from harness.cluster import Cluster
from harness.peers import create_client
from harness.script import IS_CONTROL, run_test
from harness.waiting import read_clock, require_condition
from protocol.client import FIRST_VIEWER_ID, get_refusal_reason

DURATION_SECONDS = 15
# The documented limit of a viewer.
EXCHANGES_PER_SECOND, BURST_SECONDS = 20, 5


def check_limit() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    tracker = cluster.start_trackers(1)[0]
    cluster.start_server()
    cluster.publish_title("film", 1_000_000)
    title_id = cluster.list_titles()[0][0]
    if not IS_CONTROL:
        cluster.run_sowatch("policy", "withdraw-title", "film")
    client = create_client(cluster, FIRST_VIEWER_ID, 0, title_id=title_id)
    reason = get_refusal_reason(client.send_exchange())
    require_condition(IS_CONTROL or reason == "TITLE_WITHDRAWN", f"the refusal is {reason}")
    start_s, sent_count = read_clock(), 0
    while read_clock() < start_s + DURATION_SECONDS:
        for _ in range(50):
            reports = [
                {"title_id": title_id, "startup_count": 1, "viewing_ms": sent_count, "number": each}
                for each in (1, 2)
            ]
            client.send_datagram(client.build_exchange("HEARTBEAT", viewing_reports=reports))
            sent_count += 1
        client.receive_reply(1, client.sequence)
    limit = 2 * EXCHANGES_PER_SECOND * (read_clock() - start_s + BURST_SECONDS + 1)
    time.sleep(5)
    report_count = sum(
        value
        for name, value in tracker.fetch_metrics().items()
        if "isp_viewing" in name and 'measure="startup_count"' in name
    )
    return report_count <= limit, (
        f"the tracker counted {report_count:.0f} of {2 * sent_count} reports, limit {limit:.0f}"
    )


run_test(check_limit, seconds=50, cores=1)
