"""load-1: after its generator has lagged, `lab run` reports no violation that did not happen.

Twice, the generator gets SIGSTOP for about 14 s, and then about 2% of the time for 12 s. One of
three trackers is killed at the second pause. A packet capture gives the real time of every exchange
and reply. The lab must count no `silence` or `slots` violation if the capture has none. With
--control the generator is not stopped.
"""

import signal
import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from capture_checker import check_capture, start_capture
from topology import start_cluster, start_lab

SCENARIO = """warm_up: 30s
duration: 80s
viewers:
  count: 3000
  sessions: {mean_watch_time: 3m}
  classes: {two_slots: {slots: 1}, three_slots: {slots: 1}, eight_slots: {slots: 1}}
"""


def pause_process(process, seconds):
    process.popen.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    process.popen.send_signal(signal.SIGCONT)


def starve_generator(lab):
    pause_process(lab, 14)
    end_time = time.monotonic() + 12
    while time.monotonic() < end_time:
        pause_process(lab, 0.1)
        time.sleep(0.002)


def check_violations():
    cluster = start_cluster(heap="384m")
    capture = start_capture()
    lab = start_lab(cluster, SCENARIO, heap="1g")
    for second in (3, 42):
        lab.wait_until_second(second)
        if second == 42:
            cluster.trackers[3].stop_process()
        if not IS_CONTROL:
            starve_generator(lab)
    report = lab.wait_for_report(400)
    capture.terminate()
    capture.join()
    captured = check_capture(lambda is_server: 3000 if is_server else 1)
    if captured.get("listings", 0) < 1000:
        raise SetupError(f"expected at least 1000 listings in the capture, got {captured}")
    reported = {name: count for name, count in report["violations"].items() if count}
    return (
        not (reported or captured["silence"] or captured["slots"]),
        f"violations in the report: {reported}; in the capture: {captured}",
    )


run_test(check_violations, seconds=150, cores=4)
