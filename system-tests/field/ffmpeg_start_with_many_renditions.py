"""many-renditions: ffmpeg, whose HLS reader ffplay and mpv share, must start a title of ten
renditions promptly on 10 Mbit/s.

It reads the start of every rendition before it plays one. docs/sdk.md says that a start needs one
piece of video and one of audio, which is 3.4 s on this downlink. With --control, the master
playlist has one variant and one audio language. Requires ffmpeg.
"""

import shutil
import time
from pathlib import Path

from harness.links import limit_rate
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from topology import SMALL_HEAP_OPTIONS, publish_path, start_cluster

VARIANT_COUNT, LANGUAGE_COUNT = (1, 1) if IS_CONTROL else (6, 4)
DOWNLINK_MBIT = 10
VIEWER_ADDRESS = "127.0.1.1"
MAX_START_S = 10
ENCODER_OPTIONS = {
    "video": (
        "-i testsrc2=size=160x90:rate=5:duration=150 -c:v libx264 -preset ultrafast -g 10 -nal-hrd"
        " cbr -b:v 600k -maxrate 600k -bufsize 600k"
    ),
    "audio": "-i sine=duration=150 -c:a aac -aac_coder fast -b:a 128k",
}


def write_package():
    """The renditions of one kind are copies of one encoding."""
    for kind, options in ENCODER_OPTIONS.items():
        Path(kind).mkdir()
        run_command(
            f"ffmpeg -v error -nostdin -f lavfi {options} -hls_time 2 -hls_playlist_type vod"
            f" -hls_segment_type fmp4 {kind}/index.m3u8"
        )
    lines = ["#EXTM3U"]
    for index in range(LANGUAGE_COUNT):
        shutil.copytree("audio", f"film/audio-{index}")
        lines.append(
            f'#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="{index}",'
            f'URI="audio-{index}/index.m3u8"'
        )
    for index in range(VARIANT_COUNT):
        shutil.copytree("video", f"film/video-{index}")
        lines += [
            f'#EXT-X-STREAM-INF:BANDWIDTH={730_000 + index},AUDIO="audio"',
            f"video-{index}/index.m3u8",
        ]
    Path("film/master.m3u8").write_text("\n".join(lines) + "\n")


def check_start():
    write_package()
    cluster = start_cluster(java_options=SMALL_HEAP_OPTIONS)
    publish_path(cluster, "film")
    viewer = cluster.start_viewer("film", "--local-address", VIEWER_ADDRESS)
    limit_rate(1, f"ip dst {VIEWER_ADDRESS}", DOWNLINK_MBIT)
    start_time = time.monotonic()
    run_command(
        f"ffmpeg -v error -nostdin -i {viewer.get_url()} -map 0:v:0 -map 0:a:0 -t 1 -f null -"
    )
    start_s = time.monotonic() - start_time
    fetched_mb = viewer.stop_with_statistics()["server_bytes"] / 1e6
    figure = (
        f"it is decoded after {start_s:.1f} s, with {fetched_mb:.0f} MB fetched; expected: the"
        f" first second is decoded within {MAX_START_S} s"
    )
    return start_s <= MAX_START_S, figure


run_test(check_start, seconds=45)
