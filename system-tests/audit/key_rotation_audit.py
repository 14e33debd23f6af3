"""The extended audit while keys are added, activated and removed, also during failovers.

It takes the options of audit.py. The clients' credentials keep key 1. The trackers count 16
processors, so each shard has a thread, and a receiver thread opens the datagrams of each port.
"""

import os

from harness.cluster import KEY_FILE
from harness.script import run_test
from extended_checker import ExtendedChecker
from extended_operator import ExtendedFaultInjector, OperatedWorkload
from faults import register_fault
from recording import check_history, parse_options, record_history

FAULTS = [
    "rotate_key",
    "grow_shards_during_failover",
    "rotate_key",
    "replace_live_tracker",
    "pause_all",
    "rotate_key",
    "cut_power_to_all_during_recovery",
]


class RotatingFaultInjector(ExtendedFaultInjector):
    active_key_id = 1

    def change_keys(self, *arguments: object) -> None:
        self.testbed.cluster.run_sowatch("keys", *arguments, "--key-file", KEY_FILE)
        for tracker in self.testbed.trackers:
            tracker.install_file(KEY_FILE)
            self.sleep_between(0, 2)
        self.sleep_between(6, 7)

    @register_fault(is_tolerated=True)
    def rotate_key(self) -> None:
        self.change_keys("add")
        self.active_key_id += 1
        self.change_keys("activate", self.active_key_id)
        self.kill_leader()
        if self.active_key_id > 2:
            self.change_keys("remove", self.active_key_id - 1)


def check_audit() -> tuple[bool, str]:
    os.environ["JDK_JAVA_OPTIONS"] = "-XX:ActiveProcessorCount=16"
    options = parse_options(RotatingFaultInjector, faults=FAULTS, viewer_count=300)
    history_file = record_history(options, OperatedWorkload, RotatingFaultInjector)
    violations = check_history(history_file, ExtendedChecker())
    return not violations, f"violations: {violations}"


if __name__ == "__main__":
    run_test(check_audit, seconds=400, cores=3)
