"""control-7: a tracker with a stale copy must answer 503, so that a command tries its next URL.

Tracker 1 is cut off from trackers 2 and 3, which acknowledge a title and a server price. The
operator reaches all three, and runs three commands with the usual URL list 1,2,3. Each must reflect
those writes, or, for a read, fail or warn on standard error.
--variant empty-disk: tracker 1 also restarts with an empty directory while it is cut off.
With --control, tracker 1 is killed instead.
"""

import time

from harness.content import create_registration
from harness.script import IS_CONTROL, VARIANT, run_test
from topology import create_cluster

NODE_IDS = [1, 2, 3]


def is_silently_stale(result, expected_text):
    return (
        result.returncode == 0 and expected_text not in result.stdout and not result.stderr.strip()
    )


def check_stale_answers():
    cluster = create_cluster()
    cluster.start_trackers(len(NODE_IDS))
    cluster.wait_until_stable(NODE_IDS)
    stale_tracker, current_tracker = cluster.trackers[1], cluster.trackers[2]
    if IS_CONTROL:
        stale_tracker.stop_process()
    else:
        cluster.partition_trackers(stale_tracker)
        if VARIANT == "empty-disk":
            stale_tracker.stop_process()
            stale_tracker.erase_data()
            stale_tracker.start_process()
    time.sleep(10)
    current_tracker.require_response("POST", "/v1/titles", create_registration("film"))
    current_tracker.require_response("PUT", "/v1/policy/server-price", {"server_price": 7.5})
    time.sleep(10)

    def run_command(*arguments):
        return cluster.run_sowatch(*arguments, trackers=cluster.get_trackers(NODE_IDS), check=False)

    wrong_count = sum(
        [
            is_silently_stale(run_command("title", "list"), "film"),
            is_silently_stale(run_command("policy", "show"), "7.5"),
            run_command("policy", "withdraw-title", "film").returncode != 0,
        ]
    )
    return wrong_count == 0, f"commands with a wrong answer: {wrong_count} of 3"


run_test(check_stale_answers, seconds=60, variants=["empty-disk"])
