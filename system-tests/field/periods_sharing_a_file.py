"""shared-file: a multi-period MPD whose periods share each rendition's file must be paced at the
rendition's bitrate.

Packagers write this for on-demand titles with ad cues: every Period repeats the BaseURL, with a
presentationTimeOffset. docs/sdk.md says that a track is prefetched at its bitrate, until 60 s past
the last read. With --control, the same files are in one Period.
"""

import re
import time
from pathlib import Path

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import SMALL_HEAP_OPTIONS, publish_path, start_cluster

DURATION_S = 600
PERIOD_STARTS_S = [0] if IS_CONTROL else [0, 20, 300]
BYTES_PER_SECOND = {"video": 250_000, "audio": 16_000}
HEADER_BYTES = 3_000
SEGMENT_S = 4
PLAYED_S = 20
# The played time and 60 s of prefetch are 21 MB. The rest allows for whole pieces.
MAX_FETCHED_MB = 35
MAX_PACE_MBIT = 2.5


def format_period(start_s, end_s):
    adaptation_sets = "".join(
        f'<AdaptationSet contentType="{track}" mimeType="{track}/mp4"><Representation id="{track}"'
        f' bandwidth="{8 * rate}"><BaseURL>{track}.mp4</BaseURL><SegmentBase'
        f' indexRange="1000-{HEADER_BYTES - 1}" timescale="1000"'
        f' presentationTimeOffset="{1000 * start_s}"><Initialization'
        ' range="0-999"/></SegmentBase></Representation></AdaptationSet>'
        for track, rate in BYTES_PER_SECOND.items()
    )
    return f'<Period id="from-{start_s}" duration="PT{end_s - start_s}S">{adaptation_sets}</Period>'


def write_package():
    for track, rate in BYTES_PER_SECOND.items():
        write_random_file(f"episode/{track}.mp4", HEADER_BYTES + rate * DURATION_S)
    periods = "".join(map(format_period, PERIOD_STARTS_S, [*PERIOD_STARTS_S[1:], DURATION_S]))
    Path("episode/manifest.mpd").write_text(
        '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static"'
        f' mediaPresentationDuration="PT{DURATION_S}S">{periods}</MPD>'
    )


def play_segments(viewer):
    """Requests one segment of each track every SEGMENT_S seconds."""
    for start_s in range(0, PLAYED_S, SEGMENT_S):
        for track, rate in BYTES_PER_SECOND.items():
            offset = HEADER_BYTES + rate * start_s
            status, body = viewer.read_range(offset, rate * SEGMENT_S, f"{track}.mp4")
            if status != 206:
                raise SetupError(f"{track}.mp4 at start_s={start_s}: status {status}, {body[:200]}")
        time.sleep(SEGMENT_S)


def check_pace():
    cluster = start_cluster(java_options=SMALL_HEAP_OPTIONS)
    write_package()
    output = publish_path(cluster, "episode")
    pace_mbit = float(re.search(r"([\d.]+) Mbit/s", output)[1])
    viewer = cluster.start_viewer("episode")
    play_segments(viewer)
    fetched_mb = viewer.stop_with_statistics()["server_bytes"] / 1e6
    figure = (
        f"a pace of {pace_mbit} Mbit/s, and {fetched_mb:.0f} MB fetched; expected: a pace of 2"
        f" Mbit/s, and at most {MAX_FETCHED_MB} MB fetched after playing {PLAYED_S} s"
    )
    return pace_mbit <= MAX_PACE_MBIT and fetched_mb <= MAX_FETCHED_MB, figure


run_test(check_pace, seconds=45)
