"""slow-heartbeat: an idle, healthy cluster must confirm its copies at any election timeout.

Three trackers run with `election_timeout_ms: 20000` and no fault. For 20 s, each must say that the
control leader has confirmed its list of members.
With --control, the timeout is 2,000 ms.
"""

import time
import urllib.request

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.tracker import Tracker, create_operator_headers
from harness.waiting import read_clock

DURATION_S = 20


def is_confirmed(tracker: Tracker) -> bool:
    request = urllib.request.Request(
        f"{tracker.url}/v1/trackers", headers=create_operator_headers()
    )
    with urllib.request.urlopen(request, timeout=10) as response:
        return response.headers["Sowatch-Confirmed"] != "false"


def check_confirmations() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, election_timeout_ms=2_000 if IS_CONTROL else 20_000)
    trackers = cluster.start_trackers(3)
    time.sleep(5)
    results, deadline = [], read_clock() + DURATION_S
    while read_clock() < deadline:
        results += [is_confirmed(tracker) for tracker in trackers]
        time.sleep(0.2)
    return all(results), f"{results.count(False)} of {len(results)} answers were unconfirmed"


run_test(check_confirmations, seconds=80, cores=1)
