"""small-origin-files: an HLS title on an origin plays without any server (docs/origins.md), and
each piece arrives within 4 s.

The title has a subtitle rendition with one WebVTT file of about 70 bytes for each segment, as
packagers write. The origin takes 150 ms for each request. With --control, the subtitles are a
single file.
"""

import math
import time

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.viewer import Viewer
from harness.waiting import log_message
from hosts import ROOT
from scripted_origin import ScriptedOrigin
from single_tracker_cluster import start_single_tracker_cluster

SEGMENT_COUNT, SEGMENT_BYTES, SEGMENT_SECONDS = 600, 100_000, 2
FIRST_BYTE_DELAY_S = 0.15
DEADLINE_S = 4
MASTER_PLAYLIST = """#EXTM3U
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="en",URI="text.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=400000,SUBTITLES="text"
video.m3u8
"""


def write_playlist(name: str, paths: list[str], segment_seconds: int) -> None:
    lines = "".join(f"#EXTINF:{segment_seconds},\n{path}\n" for path in paths)
    playlist = f"#EXTM3U\n#EXT-X-TARGETDURATION:{segment_seconds}\n{lines}#EXT-X-ENDLIST\n"
    (ROOT / "film" / name).write_text(playlist)


def format_cue(index: int) -> str:
    minutes, seconds = divmod(index * SEGMENT_SECONDS, 60)
    start = f"{minutes:02}:{seconds:02}"
    return f"{start}.000 --> {start}.900\nThis is the line of segment {index}.\n\n"


def write_title() -> None:
    indexes = range(SEGMENT_COUNT)
    for index in indexes:
        write_random_file(ROOT / f"film/{index}.ts", SEGMENT_BYTES)
    write_playlist("video.m3u8", [f"{index}.ts" for index in indexes], SEGMENT_SECONDS)
    cues = [format_cue(index) for index in indexes]
    texts = ["".join(cues)] if IS_CONTROL else cues
    for index, text in enumerate(texts):
        (ROOT / f"film/{index}.vtt").write_text(f"WEBVTT\n\n{text}")
    paths = [f"{index}.vtt" for index in range(len(texts))]
    write_playlist("text.m3u8", paths, SEGMENT_COUNT * SEGMENT_SECONDS // len(texts))
    (ROOT / "film/master.m3u8").write_text(MASTER_PLAYLIST)


def measure_read(viewer: Viewer, path: str) -> float:
    """Returns the seconds that the read took, or infinity if it failed."""
    start_time = time.monotonic()
    status, body = viewer.read_file(path)
    if body != (ROOT / "film" / path).read_bytes():
        log_message(f"{path}: status {status}, {body[:300]!r}")
        return math.inf
    return round(time.monotonic() - start_time, 1)


def check_reads() -> tuple[bool, str]:
    write_title()
    origin = ScriptedOrigin("127.0.30.1")
    cluster = start_single_tracker_cluster()
    cluster.run_sowatch("publish", f"{origin.url}/film/master.m3u8", "--name", "film")
    origin.first_byte_delay_s = FIRST_BYTE_DELAY_S
    initial_request_count = origin.request_count
    viewer = cluster.start_viewer("film")
    durations_s = {path: measure_read(viewer, path) for path in ("0.ts", "0.vtt", "1.ts")}
    return max(durations_s.values()) <= DEADLINE_S, (
        f"the reads took {durations_s} s, and {origin.request_count - initial_request_count}"
        " requests to the origin"
    )


run_test(check_reads, seconds=90, cores=1)
