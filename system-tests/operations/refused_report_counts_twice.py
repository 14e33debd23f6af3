"""refused-report-repeated: a report counts once if a refusal had it and its reply was lost.

A viewer has played one title, and opens another, which is withdrawn. The exchange with the first
title's last report is refused, and the viewer does not get that reply. It learns of the withdrawal
from the account service, and repeats the report without the pass. With --control, the viewer
repeats an acknowledged report instead.
"""

import time

from harness.cluster import Cluster
from harness.peers import create_client
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from protocol.client import FIRST_VIEWER_ID, get_refusal_reason


def check_count() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    tracker = cluster.start_trackers(1)[0]
    cluster.start_server()
    for name in ("first", "second"):
        cluster.publish_title(name, 1_000_000)
    title_ids = {name: title_id for title_id, name, _ in cluster.list_titles()}
    client = create_client(cluster, FIRST_VIEWER_ID, 0, title_id=title_ids["second"])
    if not IS_CONTROL:
        cluster.run_sowatch("policy", "withdraw-title", "second")
    time.sleep(10)
    client.set_offer(1, [])
    for _ in range(2):
        client.require_acknowledgement(access_pass=None)
    report = {"title_id": title_ids["first"], "startup_count": 1, "number": 1}
    reason = get_refusal_reason(client.send_once("HEARTBEAT", viewing_reports=[report]))
    require_condition(IS_CONTROL or reason == "TITLE_WITHDRAWN", f"the refusal is {reason}")
    report |= {"first_sequence": client.sequence, "age_seconds": 4}
    time.sleep(3)
    client.require_acknowledgement(access_pass=None, viewing_reports=[report])
    time.sleep(4)
    counts = {
        measure: sum(
            value
            for name, value in tracker.fetch_metrics().items()
            if "isp_viewing" in name and f'measure="{measure}"' in name
        )
        for measure in ("startup_count", "possible_duplicate_count")
    }
    return counts["startup_count"] == 1, f"one report gave {counts}"


run_test(check_count, seconds=45, cores=0.5)
