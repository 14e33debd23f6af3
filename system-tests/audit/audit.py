"""What clients send and receive while trackers fail meets the promises. See README.md.

The variant rolled_back_disks is a negative control: it restores an old copy of every tracker's
disk, and passes only if the checker reports a violation.
"""

from harness.script import IS_CONTROL, VARIANT, run_test
from checker import Checker
from clients import Workload
from faults import FaultInjector
from recording import check_history, parse_options, record_history


def check_audit():
    is_rollback = VARIANT == "rolled_back_disks" and not IS_CONTROL
    options = parse_options(FaultInjector, faults=["roll_back_all_disks"] if is_rollback else None)
    history_file = options.history or record_history(options, Workload, FaultInjector)
    violations = check_history(history_file, Checker())
    return bool(violations) == is_rollback, f"violations: {violations}"


# A join storm's worker processes import this module.
if __name__ == "__main__":
    run_test(check_audit, seconds=320, cores=3, variants=["rolled_back_disks"])
