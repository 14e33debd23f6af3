"""Concurrent readers that seek must get exact bytes, whatever the sizes of pieces and files.

Titles of more than 512 pieces open without their manifest. With --control, only one reader runs.
"""

from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message
from topology import compare_files, compare_random_ranges, publish_file, publish_hls, start_cluster

FILE_LAYOUTS = [(1, 2_000_000), (16_385 * 600 + 1, 16_385), (6_016_385, 2_000_000)]
SEGMENT_SIZES = [1, 2, 16_383, 16_384, 16_385, 188, 150_001, 32_768, 49_999, 70_000]


def check_reads():
    cluster = start_cluster()
    titles = {}
    for byte_count, piece_bytes in FILE_LAYOUTS:
        name = f"file-{byte_count}"
        titles[name] = publish_file(cluster, name, byte_count, piece_bytes), piece_bytes
    for repeat_count, piece_bytes in [(20, 49_999), (3, 2_000_000)]:
        name = f"hls-{piece_bytes}"
        files = publish_hls(cluster, name, SEGMENT_SIZES * repeat_count, piece_bytes)
        titles[name] = files, piece_bytes
    errors = []
    for name, (files, piece_bytes) in titles.items():
        cluster.account.wait_for_descriptor(name, 1)
        viewer = cluster.start_viewer(name, name=f"viewer-{name}")
        errors += compare_random_ranges(viewer, files, piece_bytes, 1 if IS_CONTROL else 6)
        errors += compare_files(viewer, files)
        log_message(f"{name}: {viewer.stop_with_statistics()}; errors so far: {errors[:5]}")
    return not errors, f"{len(errors)} wrong responses: {errors[:5]}"


run_test(check_reads, seconds=90, cores=1)
