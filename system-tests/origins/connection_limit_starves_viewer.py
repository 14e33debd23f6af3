"""origin-connection-limit: a title on an origin plays without any server (docs/origins.md).

The origin answers 503 to a client's third concurrent request, as nginx's `limit_conn` does, and
takes 50 ms for the others. A player that reads one segment at a time gets every segment from it.
The publisher is exempt from the limit. With --control, there is no limit.
"""

import time

from harness.content import write_random_file
from harness.http_client import send_request
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from hosts import ROOT
from scripted_origin import ScriptedOrigin
from single_tracker_cluster import start_single_tracker_cluster

SEGMENT_COUNT, SEGMENT_BYTES, SEGMENT_SECONDS = 200, 32_000, 2
READ_COUNT = 20
MAX_CONCURRENT_COUNT = 2
DEADLINE_S = 4


def write_title() -> list[bytes]:
    """Writes an audio rendition of 128 kbit/s, and returns its segments."""
    indexes = range(SEGMENT_COUNT)
    segments = [write_random_file(ROOT / f"film/{index}.ts", SEGMENT_BYTES) for index in indexes]
    lines = "".join(f"#EXTINF:{SEGMENT_SECONDS},\n{index}.ts\n" for index in indexes)
    playlist = f"#EXTM3U\n#EXT-X-TARGETDURATION:{SEGMENT_SECONDS}\n{lines}#EXT-X-ENDLIST\n"
    (ROOT / "film/index.m3u8").write_text(playlist)
    return segments


def check_reads() -> tuple[bool, str]:
    segments = write_title()
    origin = ScriptedOrigin("127.0.30.1")
    cluster = start_single_tracker_cluster()
    cluster.run_sowatch("publish", f"{origin.url}/film/index.m3u8", "--name", "film")
    origin.first_byte_delay_s = 0.05
    origin.max_concurrent_count = None if IS_CONTROL else MAX_CONCURRENT_COUNT
    for index in range(READ_COUNT):
        response = send_request(f"{origin.url}/film/{index}.ts")
        require_condition(response == (200, segments[index]), f"the origin refuses segment {index}")

    viewer = cluster.start_viewer("film")
    durations_s = []
    for index in range(READ_COUNT):
        start_time = time.monotonic()
        status, body = viewer.read_file(f"{index}.ts", timeout_s=45)
        durations_s.append(round(time.monotonic() - start_time, 1))
        if body != segments[index]:
            break
        time.sleep(max(0, SEGMENT_SECONDS - durations_s[-1]))
    return body == segments[index] and max(durations_s) <= DEADLINE_S, (
        f"the reads took {durations_s} s, and the last has status {status}; the origin refused"
        f" {origin.refusal_count} requests"
    )


run_test(check_reads, seconds=65, cores=1)
