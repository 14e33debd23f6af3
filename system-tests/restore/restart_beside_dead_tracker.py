"""K12: a tracker that restarts beside a dead one votes only if its disk is current.

Tracker 3 is down while 1 and 2 acknowledge writes. Then both are killed, and 2 and 3 start. With an
intact disk they must elect a leader. In each variant, tracker 2 returns with an old copy of its
disk, and no write may be lost:

old_disk: nothing else happens. old_groups: only `groups/` is old, which the write-ahead files may
repair.
full_memory, cleaned_memory, foreign_memory: during the writes, /dev/shm is full, or the directory
of the watermarks was deleted, or it belongs to another user.
other_path (foreign-watermark): the copy is restored where tracker 3 had its data earlier, as on a
spare machine. With --control, the disk stays intact.
"""

import shutil
import signal
from pathlib import Path

from harness.disks import fill_disk, free_disk
from harness.processes import run_command
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.tracker import Tracker
from harness.waiting import poll_until, wait_until
from topology import create_cluster

SHARED_MEMORY = Path("/dev/shm")
WATERMARK_DIRECTORY = SHARED_MEMORY / "sowatch-root"
PEER_IDS = range(100, 105)
ELECTION_TIMEOUT_SECONDS = 20


def move_data(tracker: Tracker, directory: Path) -> None:
    tracker.data_directory = tracker.data_directory.rename(directory)
    tracker.config["data_directory"] = str(directory)


def start_tracker(tracker: Tracker) -> None:
    tracker.start_process()
    wait_until(lambda: tracker.fetch_json("/v1/status"), f"the status of {tracker.name}")


def check_writes() -> tuple[bool, str]:
    cluster = create_cluster(shard_count=1)
    dead, restarted, lagging = cluster.start_trackers()
    former_directory = lagging.data_directory
    if VARIANT == "other_path":
        lagging.stop_process()
        move_data(lagging, lagging.disk_directory / "moved")
        # On a machine of its own, no other tracker would delete the orphaned watermarks.
        (former_directory / "replication").mkdir(parents=True)
        lagging.start_process()
        cluster.wait_until_stable()
    if VARIANT in ("full_memory", "foreign_memory"):
        restarted.stop_process()
        if VARIANT == "foreign_memory":
            run_command("chown nobody", WATERMARK_DIRECTORY)
        else:
            shutil.rmtree(WATERMARK_DIRECTORY)
            fill_disk(SHARED_MEMORY)
        shutil.copytree(restarted.data_directory, "copy")
        restarted.start_process()
        cluster.wait_until_stable()

    lagging.stop_process()
    if not Path("copy").exists():
        restarted.send_signal(signal.SIGSTOP)
        shutil.copytree(restarted.data_directory, "copy")
        restarted.send_signal(signal.SIGCONT)
    if VARIANT == "cleaned_memory":
        shutil.rmtree(WATERMARK_DIRECTORY)
    wait_until(lambda: dead.fetch_json("/v1/revision"), "a control leader")
    for peer_id in PEER_IDS:
        dead.require_response("PUT", f"/v1/policy/excluded-sources/{peer_id}", force="true")
    dead.stop_process()
    restarted.stop_process()

    if VARIANT == "full_memory":
        free_disk(SHARED_MEMORY, 64)
    if VARIANT == "foreign_memory":
        run_command("chown root", WATERMARK_DIRECTORY)
    if VARIANT and not IS_CONTROL:
        part = "replication/groups" if VARIANT == "old_groups" else ""
        shutil.rmtree(restarted.data_directory / part)
        shutil.copytree(Path("copy", part), restarted.data_directory / part)
    if VARIANT == "other_path":
        shutil.rmtree(former_directory)
        move_data(restarted, former_directory)
    start_tracker(restarted)
    start_tracker(lagging)
    has_leader = poll_until(
        lambda: lagging.fetch_json("/v1/revision", timeout_s=5), ELECTION_TIMEOUT_SECONDS
    )
    dead.start_process()
    cluster.wait_until_ready()
    cluster.print_status()
    policy = wait_until(lambda: lagging.fetch_json("/v1/policy"), "the policy")
    missing_ids = sorted(set(PEER_IDS) - set(map(int, policy["excluded_source_ids"])))
    return (
        not missing_ids and (has_leader or VARIANT),
        f"a leader without tracker 1: {bool(has_leader)}; missing writes: {missing_ids}",
    )


run_test(
    check_writes,
    seconds=70,
    cores=2,
    variants=(
        "old_disk",
        "old_groups",
        "full_memory",
        "cleaned_memory",
        "foreign_memory",
        "other_path",
    ),
)
