"""relays-2: a restarted viewer is not listed while its previous process's leases may run.

A snapshot of a stopped peer's file system is taken. 70 s later the peer runs, is listed and is
killed. Its file system is rolled back, and it starts again. It must not be listed within 30 s of
the kill. With --control, the file system is not rolled back.
"""

import time
from pathlib import Path

from harness.disks import mount_loop_device, mount_tmpfs
from harness.peers import create_descriptor_client
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from protocol.client import list_assignments
from topology import publish_title, start_cluster

NEIGHBOR_ADDRESS = "127.0.2.9"
OFFLINE_SECONDS, MIN_HOLD_SECONDS = 70, 30


def start_peer(cluster, address):
    peer = cluster.start_viewer("film", "--local-address", address, name="peer")
    require_condition(peer.read_file()[0] == 200, "the title did not play")
    return peer


def is_listed_before(cluster, address, deadline):
    credential = cluster.account.fetch_credential()
    descriptor = cluster.account.wait_for_descriptor("film", credential=credential)
    client = create_descriptor_client(credential, descriptor, NEIGHBOR_ADDRESS, keeps_leases=False)
    while time.monotonic() < deadline:
        if any(each["endpoint"][0] == address for each in list_assignments(client.request_list())):
            return True
        time.sleep(1)
    return False


def copy_while_unmounted(directory, source_image, target_image):
    run_command("umount", directory)
    run_command("cp", source_image, target_image)
    run_command("mount -o loop", directory.with_suffix(".img"), directory)


def check_hold():
    cluster = start_cluster()
    publish_title(cluster, "film", 100_000)
    mount_tmpfs("memory", 128)
    directory = Path("memory/peer").resolve()
    image, snapshot = directory.with_suffix(".img"), directory.with_suffix(".snapshot")
    mount_loop_device(directory, 50)
    Path("peer").symlink_to(directory)
    peer = start_peer(cluster, "127.0.2.1")
    time.sleep(11)  # A record follows the directory's last change.
    peer.stop_process()
    copy_while_unmounted(directory, image, snapshot)
    time.sleep(OFFLINE_SECONDS)
    peer = start_peer(cluster, "127.0.2.2")
    is_listed = is_listed_before(cluster, "127.0.2.2", time.monotonic() + 60)
    require_condition(is_listed, "the second process was not listed")
    peer.stop_process()
    kill_time = time.monotonic()
    if not IS_CONTROL:
        copy_while_unmounted(directory, snapshot, image)
    start_peer(cluster, "127.0.2.3")
    is_listed = is_listed_before(cluster, "127.0.2.3", kill_time + MIN_HOLD_SECONDS)
    return not is_listed, (
        f"{time.monotonic() - kill_time:.0f} s after the kill, the next process is listed: "
        f"{is_listed}; expected a hold of at least {MIN_HOLD_SECONDS} s"
    )


run_test(check_hold, seconds=150, cores=0.5)
