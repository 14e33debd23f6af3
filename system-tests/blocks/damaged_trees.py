"""A title must play exactly while its tree is missing, truncated, damaged or another title's, and
the server must then rebuild the tree.

Each fault happens before one viewer opens the title, and after another has. In the variant, the
server cannot write its directory, and so rebuilds nothing. With --control, the tree stays intact.
"""

from harness.processes import run_command
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import log_message, poll_until
from topology import compare_random_ranges, get_tree_path, publish_hls, start_cluster

PIECE_BYTES = 40_000
SEGMENT_SIZES = [60_001] * 200


def check_trees():
    cluster = start_cluster()
    publish_hls(cluster, "other", SEGMENT_SIZES, PIECE_BYTES)
    files = publish_hls(cluster, "film", SEGMENT_SIZES, PIECE_BYTES)
    path, other_path = (
        get_tree_path(cluster, cluster.account.wait_for_descriptor(name, 1))
        for name in ("film", "other")
    )
    tree = path.read_bytes()
    damaged = bytearray(tree)
    damaged[2_000::700] = bytes(byte ^ 1 for byte in tree[2_000::700])
    faults = {
        "missing": None,
        "truncated": tree[: len(tree) // 2],
        "damaged": damaged,
        "swapped": other_path.read_bytes(),
    }
    if VARIANT:
        # The server sees a read-only view, and the test writes through a second mount.
        run_command("mkdir writable")
        run_command("mount --bind", path.parent, "writable")
        run_command("mount --bind -o ro", path.parent, path.parent)
        path = path.parent.parent / "writable" / path.name
    errors = []
    for fault, content in faults.items():
        path.write_bytes(tree)
        viewers = [cluster.start_viewer("film", "--slots", 0, name=f"before-{fault}")]
        for is_opened_after in (False, True):
            if not IS_CONTROL:
                path.unlink(missing_ok=True)
                if content is not None:
                    path.write_bytes(content)
            if is_opened_after:
                viewers.append(cluster.start_viewer("film", "--slots", 0, name=f"after-{fault}"))
            errors += compare_random_ranges(viewers[-1], files, PIECE_BYTES, read_count=10)
            viewers[-1].stop_process()
        if not VARIANT and not poll_until(lambda: path.exists() and path.read_bytes() == tree, 20):
            errors.append(f"the {fault} tree was not rebuilt")
        log_message(f"{fault}: errors so far: {errors}")
    return not errors, f"errors: {errors}"


run_test(check_trees, seconds=80, cores=1, variants=("read_only",))
