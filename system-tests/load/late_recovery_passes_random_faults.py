"""load-2: `lab run --random-faults` fails if no group had a quorum in the last 45 s.

CONTRIBUTING.md: "In the last 45 s, every group must become ready again", or the run is void. Two
of the lab's three trackers get SIGSTOP from second 4 of a run of 52 s until 15 s after its end.
With --control they are left alone.
"""

import contextlib
import glob
import os
import signal
import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import start_lab

DURATION_SECONDS = 52
SCENARIO = f"""warm_up: 25s
duration: {DURATION_SECONDS}s
viewers: {{count: 500}}
trackers: {{count: 3, shards: 3}}
"""


def signal_two_trackers(lab, signal_number):
    """Signals the lab's child processes that run nodes 1 and 2, and returns their number."""
    count = 0
    for children_path in glob.glob(f"/proc/{lab.popen.pid}/task/*/children"):
        with contextlib.suppress(OSError):
            for pid in map(int, open(children_path).read().split()):
                command_line = open(f"/proc/{pid}/cmdline").read()
                if "tracker-1" in command_line or "tracker-2" in command_line:
                    os.kill(pid, signal_number)
                    count += 1
    return count


def check_exit_status():
    tracker_options = [f"--tracker-jvm-option=-{name}512m" for name in ("Xms", "Xmx")]
    lab = start_lab(
        None,
        SCENARIO,
        "768m",
        "--random-faults",
        "--directory",
        "lab",
        *tracker_options,
        thread_count=1,
    )
    lab.wait_until_second(4)
    if not IS_CONTROL:
        if signal_two_trackers(lab, signal.SIGSTOP) != 2:
            raise SetupError("expected the lab to have child processes for tracker-1 and tracker-2")
        # Repeated, because the lab's own faults resume and restart trackers.
        while lab.get_second() < DURATION_SECONDS + 15 and lab.is_running():
            signal_two_trackers(lab, signal.SIGSTOP)
            time.sleep(0.02)
        signal_two_trackers(lab, signal.SIGCONT)
    report = lab.wait_for_report(400)
    exit_status = lab.popen.returncode
    if any("lagged" in reason for reason in report["void_reasons"]) or (
        IS_CONTROL and exit_status != 0
    ):
        raise SetupError(f"the run is void for another reason: {report['void_reasons']}")
    acknowledged_count = sum(report["series"]["acknowledged_exchanges"][-45:])
    return IS_CONTROL or exit_status != 0, (
        f"exit status {exit_status} and void reasons {report['void_reasons']}, with "
        f"{acknowledged_count} acknowledgements in the last 45 s"
    )


run_test(check_exit_status, seconds=120, cores=2)
