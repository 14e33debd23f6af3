"""report-exhausts-heap: a tracker answers a long report although Prometheus misses some scrapes.

Prometheus has 30 days of six trackers' history at the shipped interval of 5 s. It misses 1% of
the scrapes at random, and was down for 90 s once. With --control, it misses none.
"""

import json
import random
import time

from harness.cluster import Cluster
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.waiting import read_clock
from savings_support import PROMETHEUS_URL, start_prometheus

DAY_SECONDS, INTERVAL_SECONDS, OUTAGE_SECONDS = 86_400, 5, 90
PERIOD_SECONDS = 30 * DAY_SECONDS
MISS_PROBABILITY = 0 if IS_CONTROL else 0.01
TRACKER_COUNT = 6


def write_history(start: int, end: int, outage_start: int) -> None:
    """No two missed scrapes of a tracker are consecutive, so none of them is a gap."""
    generator = random.Random(1)
    with open("samples", "w") as file:
        for tracker_id in range(11, 11 + TRACKER_COUNT):
            labels = f'{{cluster_id="reports",tracker_id="{tracker_id}",instance="{tracker_id}"}}'
            is_missed = False
            for second in range(start, end + 1, INTERVAL_SECONDS):
                is_missed = not is_missed and generator.random() < MISS_PROBABILITY
                is_missed = is_missed and abs(second - outage_start) > 2 * OUTAGE_SECONDS
                if not is_missed and not outage_start < second < outage_start + OUTAGE_SECONDS:
                    # Prometheus gives each target its own offset.
                    stamp = f"{second}.{tracker_id}"
                    file.write(f"sowatch_tracker_members{labels} {TRACKER_COUNT} {stamp}\n")
                    file.write(f"sowatch_tracker_start_timestamp_seconds{labels} {start} {stamp}\n")
        file.write("# EOF\n")
    run_command(
        "promtool tsdb create-blocks-from openmetrics --max-block-duration=2000h samples",
        "prometheus-data",
    )


def check_report() -> tuple[bool, str]:
    end = int(time.time()) // DAY_SECONDS * DAY_SECONDS - DAY_SECONDS
    outage_start = end - 9 * DAY_SECONDS - 1_000
    write_history(end - PERIOD_SECONDS - DAY_SECONDS, end + 3_600, outage_start)
    cluster = Cluster(
        cluster_id="reports", shard_count=1, serving_thread_count=1, prometheus_url=PROMETHEUS_URL
    )
    trackers = cluster.start_trackers(1)
    start_prometheus(trackers, "--storage.tsdb.retention.time=90d")

    def format_time(second: int) -> str:
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(second))

    start_s = read_clock()
    arguments = ["report", "savings", "--json", "--period", "30d", "--end", format_time(end)]
    result = cluster.run_sowatch(*arguments, check=False)
    duration = f"after {read_clock() - start_s:.1f} s"
    time.sleep(3)
    if result.returncode or not trackers[0].is_running():
        return False, (
            f"the report failed {duration}: {result.stderr.strip()};"
            f" the tracker runs: {trackers[0].is_running()}"
        )
    gaps = [(gap["start"], gap["end"]) for gap in json.loads(result.stdout)["gaps"]]
    actual = (gaps[0][0], gaps[-1][1]) if gaps else None
    expected = (format_time(outage_start), format_time(outage_start + OUTAGE_SECONDS + 1))
    return actual == expected, f"{duration}, the gaps span {actual}, expected {expected}"


run_test(check_report, seconds=90, cores=1)
