"""Each mutation of a recorded history adds a violation to the check that it targets.

It takes the options of audit.py. The history must be at least 90 s long, with a fault that ends
after 60 s.
"""

from harness.script import run_test
from clients import Workload
from faults import FaultInjector
from mutations import MUTATIONS, find_missed_mutations
from recording import parse_options, record_history


def check_mutations():
    options = parse_options(FaultInjector)
    missed_names = find_missed_mutations(
        options.history or record_history(options, Workload, FaultInjector)
    )
    return (
        not missed_names,
        f"{len(missed_names)} of {len(MUTATIONS)} mutations were not detected: {missed_names}",
    )


if __name__ == "__main__":
    run_test(check_mutations, seconds=380, cores=3)
