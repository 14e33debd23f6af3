"""The audit, with clients, operator actions and checks for the rest of the tracker protocol.

It takes the options of audit.py. The variant damaged_disks runs DISK_FAULTS, and in the variant
relays most pairs need a relay.

Added load: reachability classes and their changes, local endpoints, IPv6 and alternate endpoints,
shared endpoints, changes of address, HTTPS exchanges, budget_cells and lease_limit_cells,
incomplete updates, paged audits, dormant peers and waking, copiers, seeks, skipped pieces, failure
reports, corrupt peers, invalid passes, and silences of up to 290 s. Addresses are attested in
tokens. Viewers wait for hints or poll, some of them in schema version 0, and most can use relays.

Added operator actions, at random during every fault: each policy lever and its undo, withdrawals,
splits, `explain`. Added faults: grow_shards_during_failover, drain_leader, wait_quietly. The leak
checks need a term of 37 s, which the last one gives.

Added checks: lease limits and leaks; stale echoes and incomplete updates; endpoints and pairs of
reachability classes; passes, ticket keys, incarnations and datagram lengths; withdrawals, bans, and
each lever and its undo; retry times, routes and fallbacks; that servers are never paced and no
client is refused below its rate; and that no shard throws, from the trackers' logs. free_server
judges one shard's budget; core/no_source_beside_idle_server.py judges real servers over all shards.
A relay's lease has the checks of a source's, as relay_*. Hints, long intervals, relays and title
moves go only to viewers that declare them.

Not checked: transfers, behavior at scale, backoffs, ranking, and the count on a shared endpoint.
"""

from harness.script import VARIANT, run_test
from harness.waiting import require_condition
from extended_checker import ExtendedChecker
from extended_operator import ExtendedFaultInjector, OperatedWorkload, RelayedWorkload
from recording import check_history, parse_options, record_history

DISK_FAULTS = [
    "damage_write_ahead_log_of_leader",
    "cut_power_to_all_and_damage_one_write_ahead_log",
    "return_damaged_write_ahead_log_to_stale_quorum",
    "cut_power_to_all_during_recovery",
    "cut_power_to_all_and_damage_segments_of_one",
    "cut_power_to_all_and_erase_one_disk",
]
REQUIRED_COUNTS = (
    "hints obeyed",
    "relayed assignments",
    "assignments for viewers with hints",
    "assignments for viewers with schema version 0",
)


def check_extended_audit():
    faults = DISK_FAULTS if VARIANT == "damaged_disks" else None
    options = parse_options(ExtendedFaultInjector, faults=faults)
    history_file = options.history or record_history(
        options, RelayedWorkload if VARIANT == "relays" else OperatedWorkload, ExtendedFaultInjector
    )
    checker = ExtendedChecker()
    violations = check_history(history_file, checker)
    missing_counts = [name for name in REQUIRED_COUNTS if not checker.counts[name]]
    require_condition(violations or not missing_counts, f"the history has no {missing_counts}")
    failures = [
        line
        for log_file in history_file.parent.glob("tracker*.log")
        for line in log_file.read_text().splitlines()
        if "giving up leadership" in line
    ]
    if failures:
        print(*failures[:3], sep="\n")
        violations["shard_exception"] = len(failures)
    return not violations, f"violations: {violations}"


if __name__ == "__main__":
    run_test(check_extended_audit, seconds=320, cores=3, variants=["damaged_disks", "relays"])
