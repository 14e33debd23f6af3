"""Blocks that a server or a peer sends corrupt must reach no reader, cache or later viewer, and
only their source may be rejected.

The server's file is damaged after its check, with an unchanged modification time. The peer sends
one bit wrong in block 20 of each piece. With --control, both send the published bytes.
"""

import os
import time
from pathlib import Path

from harness.drivers import ViewerHost, find_events
from harness.script import IS_CONTROL, run_test
from harness.server import fetch_title_resource
from harness.waiting import log_message, require_condition
from topology import BLOCK_BYTES, compare_files, compare_random_ranges, publish_file, start_cluster

PIECE_BYTES, PIECE_COUNT = 1_000_000, 8
CORRUPT_OFFSET = 20 * BLOCK_BYTES + 5
REPORT_DELAY_S = 10


def flip_bits(path, offsets):
    times = path.stat()
    with path.open("r+b") as file:
        for offset in [] if IS_CONTROL else offsets:
            byte = os.pread(file.fileno(), 1, offset)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)
    os.utime(path, ns=(times.st_atime_ns, times.st_mtime_ns))


def list_wrong_cache_files(state_directory, content):
    pieces = [content[offset:][:PIECE_BYTES] for offset in range(0, len(content), PIECE_BYTES)]
    paths = [path for path in Path(state_directory).glob("cache/*/*") if path.name.isdigit()]
    return [f"{path} is wrong" for path in paths if path.read_bytes() != pieces[int(path.name)]]


def check_server(cluster):
    files = publish_file(cluster, "film", PIECE_BYTES * PIECE_COUNT, PIECE_BYTES)
    descriptor = cluster.account.wait_for_descriptor("film", 1)
    viewer = cluster.start_viewer("film")
    for piece in range(PIECE_COUNT):
        fetch_title_resource(descriptor["servers"][0]["endpoint"], descriptor, f"pieces/{piece}")
    path = next(cluster.servers[1].content_directory.glob("*.title"))
    start_offset = path.stat().st_size - len(files["film"])
    offsets = range(start_offset + CORRUPT_OFFSET, path.stat().st_size, PIECE_BYTES)
    flip_bits(path, offsets)
    errors = []
    for offset, byte_count in [(0, CORRUPT_OFFSET - 5), (CORRUPT_OFFSET - 100, 200)]:
        status, body = viewer.read_range(offset, byte_count, timeout_s=5)
        log_message(f"{offset}+{byte_count}: status {status}, {len(body)} bytes")
        if status and body != files["film"][offset:][:byte_count]:
            errors.append(f"{offset}+{byte_count}: status {status}, {body[:80]!r}")
    errors += list_wrong_cache_files(viewer.state_directory, files["film"])
    flip_bits(path, offsets)
    errors += compare_random_ranges(viewer, files, PIECE_BYTES) + compare_files(viewer, files)
    log_message(f"{viewer.stop_with_statistics()}")
    return errors + list_wrong_cache_files(viewer.state_directory, files["film"])


def check_peer(cluster, host):
    """All pieces are equal, since ViewerHost sends one file for each."""
    piece = os.urandom(PIECE_BYTES)
    content = piece * 30
    Path("titles/loop").write_bytes(content)
    Path("corrupt-piece").write_bytes(piece)
    flip_bits(Path("corrupt-piece"), [CORRUPT_OFFSET])
    cluster.run_sowatch("publish", "titles/loop", "--piece-bytes", PIECE_BYTES, "--bitrate", 4)
    host.start_viewer("source", "loop", address="127.0.1.1")
    host.download_title("source")
    host.send_command("corrupt", "source", file="corrupt-piece")
    time.sleep(REPORT_DELAY_S)
    for viewer, address in [("first", "127.0.1.2"), ("second", "127.0.1.3")]:
        host.start_viewer(viewer, "loop", address=address)
        time.sleep(REPORT_DELAY_S)
        host.download_title(viewer)
    rejected = find_events("transfer", outcome="REJECTED")
    require_condition(IS_CONTROL or rejected, "no viewer fetched from the corrupt peer")
    log_message(f"rejected: {rejected}")
    errors = find_events("read", is_equal=False) + find_events("read_error")
    errors += [event for event in rejected if not event["endpoint"].startswith("127.0.1.1:")]
    for viewer in ("first", "second"):
        errors += list_wrong_cache_files(f"state/{viewer}", content)
    return errors


def check_blocks():
    cluster = start_cluster()
    host = ViewerHost(cluster)
    errors = check_server(cluster) + check_peer(cluster, host)
    return not errors, f"errors: {errors}"


run_test(check_blocks, seconds=80, cores=1)
