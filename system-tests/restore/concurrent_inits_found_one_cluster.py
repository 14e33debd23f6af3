"""Three operators run `cluster init` at once, from two backups and from none, while a job writes.

In each round a tracker is paused or restarted when the first one has a table. At most one command
may succeed, every tracker must have its source and the job's acknowledged titles, and the founder
must not report that nothing was changed. With --control, there are no faults.
"""

import itertools
import random
import signal
import threading
import time

from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, wait_until
from topology import create_cluster, push_generated_map

ROUND_COUNT = 8
SOURCES = ("first", "second", "empty")


def write_backup(cluster, source):
    cluster.call_api("POST", "/v1/titles", create_registration(source))
    push_generated_map(cluster)
    cluster.run_sowatch("backup", f"{source}.zip")


def register_titles(trackers, acknowledged_names, stop_event):
    for index in itertools.count():
        name, tracker = f"job-{index}", trackers[index % len(trackers)]
        if tracker.call_api("POST", "/v1/titles", create_registration(name), 2)[0] == 200:
            acknowledged_names.add(name)
        if stop_event.wait(0.1):
            return


def inject_fault(trackers, generator):
    def has_table():
        return any((each.data_directory / "control-table.gz").exists() for each in trackers)

    wait_until(has_table, "a table", interval_s=0.001)
    time.sleep(generator.choice((0, 0, 0.1, 0.5, 1)))
    tracker = generator.choice(trackers)
    if generator.random() < 0.5:
        tracker.send_signal(signal.SIGSTOP)
        time.sleep(generator.choice((3, 22)))
        tracker.send_signal(signal.SIGCONT)
    else:
        tracker.stop_process()
        tracker.start_process()


def run_round(cluster, trackers, generator):
    """Returns the errors."""
    cluster.destroy_trackers()
    for tracker in trackers:
        tracker.start_process()
    wait_until(lambda: all(each.is_alive() for each in trackers), "the admin APIs")
    acknowledged_names, stop_event = set(), threading.Event()
    job = threading.Thread(target=register_titles, args=(trackers, acknowledged_names, stop_event))
    job.start()
    # The empty founding is the fastest, so it takes part in only some rounds.
    commands = {
        source: cluster.start_sowatch(
            *"cluster init --timeout 90".split(),
            *([] if source == "empty" else ["--from", f"{source}.zip"]),
            trackers=generator.sample(trackers, len(trackers)),
        )
        for source in SOURCES[: generator.choice((2, 3))]
    }
    if not IS_CONTROL:
        inject_fault(trackers, generator)
    results = {source: command.wait_for_exit() for source, command in commands.items()}
    cluster.wait_until_ready()
    stop_event.set()
    job.join()
    catalogues = [{name for _, name, _ in each.list_records()} for each in trackers]
    founders = catalogues[0].intersection(SOURCES) or {"empty"}
    errors = [
        f"lost {acknowledged_names - each}" for each in catalogues if acknowledged_names - each
    ]
    if len(founders) > 1 or any(each.intersection(SOURCES) - founders for each in catalogues):
        errors.append(f"mixed sources: {[each.intersection(SOURCES) for each in catalogues]}")
    for source, result in results.items():
        log_message(
            f"{source}: {result.returncode} {result.stdout.strip()} {result.stderr.strip()}"
        )
        if result.returncode == 0 and source not in founders:
            errors.append(f"{source} succeeded, but the founder is {founders}")
        if source in founders and "nothing was changed" in result.stderr:
            errors.append(f"{source} founded the cluster, but reported no change")
    return errors


def check_foundings():
    cluster, generator = create_cluster(shard_count=1), random.Random(1)
    trackers = cluster.start_trackers()
    write_backup(cluster, "first")
    cluster.destroy_trackers()
    cluster.found_cluster()
    write_backup(cluster, "second")
    errors = [
        error for _ in range(ROUND_COUNT) for error in run_round(cluster, trackers, generator)
    ]
    return not errors, f"errors in {ROUND_COUNT} rounds: {errors}"


run_test(check_foundings, seconds=200, cores=2)
