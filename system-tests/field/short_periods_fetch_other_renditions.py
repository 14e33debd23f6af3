"""short-periods: a pod of short ad periods must play on a downlink of three times the chosen
rendition's bitrate.

Each Period has its own segments, for three video renditions and audio. The player takes the lowest
rendition and audio (0.93 Mbit/s), and buffers up to 30 s. With --control, the segments are in one
Period.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.content import write_random_file
from harness.links import limit_rate
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import SMALL_HEAP_OPTIONS, publish_path, start_cluster

DURATION_S = 90
PERIOD_S = DURATION_S if IS_CONTROL else 6
SEGMENT_S = 2
BUFFER_S = 30
DOWNLINK_MBIT = 3
VIEWER_ADDRESS = "127.0.1.1"
BYTES_PER_SECOND = {"low": 100_000, "medium": 300_000, "high": 625_000, "audio": 16_000}
PLAYED_TRACKS = ("low", "audio")
MAX_STALL_S = 5
MAX_FETCH_RATIO = 2


def get_segment_path(track, time_s):
    return f"period-{time_s // PERIOD_S}/{track}-{time_s % PERIOD_S // SEGMENT_S + 1}.m4s"


def format_adaptation_set(content_type, tracks):
    template = f'<SegmentTemplate media="$RepresentationID$-$Number$.m4s" duration="{SEGMENT_S}"/>'
    children = "".join(
        f'<Representation id="{track}" bandwidth="{8 * BYTES_PER_SECOND[track]}"/>'
        for track in tracks
    )
    return f'<AdaptationSet mimeType="{content_type}/mp4">{template}{children}</AdaptationSet>'


def write_package():
    for time_s in range(0, DURATION_S, SEGMENT_S):
        for track, rate in BYTES_PER_SECOND.items():
            write_random_file(f"ads/{get_segment_path(track, time_s)}", rate * SEGMENT_S)
    adaptation_sets = format_adaptation_set(
        "video", ["low", "medium", "high"]
    ) + format_adaptation_set("audio", ["audio"])
    periods = "".join(
        "<Period"
        f' duration="PT{PERIOD_S}S"><BaseURL>period-{index}/</BaseURL>{adaptation_sets}</Period>'
        for index in range(DURATION_S // PERIOD_S)
    )
    Path("ads/manifest.mpd").write_text(
        f'<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static">{periods}</MPD>'
    )


def fetch_segment(viewer, path):
    status, body = viewer.read_file(path)
    if body != Path("ads", path).read_bytes():
        raise SetupError(f"{path}: status {status}, {body[:200]}")


def measure_stall_seconds(viewer):
    """Returns the time for which playback stands still after its first segment."""
    origin, stall_s = None, 0
    with ThreadPoolExecutor() as pool:
        for time_s in range(0, DURATION_S, SEGMENT_S):
            if origin is not None:
                time.sleep(max(0, origin + stall_s + time_s - BUFFER_S - time.monotonic()))
            list(
                pool.map(
                    lambda track: fetch_segment(viewer, get_segment_path(track, time_s)),
                    PLAYED_TRACKS,
                )
            )
            origin = origin or time.monotonic()
            stall_s = max(stall_s, time.monotonic() - origin - time_s)
    return stall_s


def check_playback():
    cluster = start_cluster(java_options=SMALL_HEAP_OPTIONS)
    write_package()
    publish_path(cluster, "ads")
    viewer = cluster.start_viewer("ads", "--local-address", VIEWER_ADDRESS)
    limit_rate(1, f"ip dst {VIEWER_ADDRESS}", DOWNLINK_MBIT)
    stall_s = measure_stall_seconds(viewer)
    fetched_mb = viewer.stop_with_statistics()["server_bytes"] / 1e6
    played_mb = DURATION_S * sum(BYTES_PER_SECOND[track] for track in PLAYED_TRACKS) / 1e6
    figure = (
        f"{stall_s:.0f} s of stall, and {fetched_mb:.0f} MB fetched; expected: at most"
        f" {MAX_STALL_S} s of stall in {DURATION_S} s, and at most"
        f" {MAX_FETCH_RATIO * played_mb:.0f} MB fetched for {played_mb:.1f} MB played"
    )
    return stall_s <= MAX_STALL_S and fetched_mb <= MAX_FETCH_RATIO * played_mb, figure


run_test(check_playback, seconds=200, cores=0.5)
