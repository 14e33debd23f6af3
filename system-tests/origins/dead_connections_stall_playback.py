"""dead-origin-connections: a transfer that would miss its deadline resumes from another source
(docs/sdk.md: Behavior), so playback from a healthy origin goes on after a change of network.

The viewer's idle connections to the origin stop working without a reset, as after a change of its
address or the loss of a NAT's state, while new connections work. With --control, they keep working.
"""

import math
import time

from harness.content import write_random_file
from harness.network import set_firewall
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.viewer import Viewer
from harness.waiting import log_message, require_condition
from hosts import ROOT
from scripted_origin import PORT, ScriptedOrigin
from single_tracker_cluster import start_single_tracker_cluster

SEGMENT_BYTES_BY_RENDITION = {"video": 750_000, "audio": 32_000}
SEGMENT_COUNT, SEGMENT_SECONDS = 100, 2
FAULT_INDEX, END_INDEX = 12, 24
# Two deadlines of a piece: one for the dead connection, and one for its replacement.
MAX_READ_S = 8
MASTER_PLAYLIST = """#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="en",URI="audio/index.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=3128000,AUDIO="audio"
video/index.m3u8
"""


def write_title() -> None:
    for rendition, byte_count in SEGMENT_BYTES_BY_RENDITION.items():
        playlist = f"#EXTM3U\n#EXT-X-TARGETDURATION:{SEGMENT_SECONDS}\n"
        for index in range(SEGMENT_COUNT):
            write_random_file(ROOT / f"film/{rendition}/{index}.ts", byte_count)
            playlist += f"#EXTINF:{SEGMENT_SECONDS},\n{index}.ts\n"
        (ROOT / f"film/{rendition}/index.m3u8").write_text(playlist + "#EXT-X-ENDLIST\n")
    (ROOT / "film/master.m3u8").write_text(MASTER_PLAYLIST)


def drop_existing_connections() -> int:
    """Returns their number."""
    sockets = run_command(f"ss -Htn state established dport = :{PORT}")
    ports = [line.split()[2].rpartition(":")[2] for line in sockets.splitlines()]
    require_condition(ports, "the viewer has no connection to the origin")
    port_set = f"{{ {', '.join(ports)} }}"
    set_firewall(
        f"tcp sport {port_set} tcp dport {PORT} drop",
        f"tcp sport {PORT} tcp dport {port_set} drop",
    )
    return len(ports)


def read_segments(viewer: Viewer, index: int) -> float:
    """Reads one segment of each rendition, and returns the seconds that this took."""
    start_time = time.monotonic()
    for rendition in SEGMENT_BYTES_BY_RENDITION:
        path = f"{rendition}/{index}.ts"
        status, body = viewer.read_file(path)
        if body != (ROOT / "film" / path).read_bytes():
            log_message(f"{path}: status {status}, {body[:200]!r}")
            return math.inf
    return time.monotonic() - start_time


def check_playback() -> tuple[bool, str]:
    write_title()
    origin = ScriptedOrigin("127.0.30.1")
    cluster = start_single_tracker_cluster()
    cluster.run_sowatch("publish", f"{origin.url}/film/master.m3u8", "--name", "film")
    origin.first_byte_delay_s = 0.03
    viewer = cluster.start_viewer("film")
    connection_count = 0
    durations_s = []
    for index in range(END_INDEX):
        if index == FAULT_INDEX and not IS_CONTROL:
            connection_count = drop_existing_connections()
        durations_s.append(round(read_segments(viewer, index), 1))
        time.sleep(max(0, SEGMENT_SECONDS - durations_s[-1]))
    return max(durations_s) <= MAX_READ_S, (
        f"after the loss of {connection_count} connections, the reads took"
        f" {durations_s[FAULT_INDEX:]} s; expected at most {MAX_READ_S} s each"
    )


run_test(check_playback, seconds=105, cores=1)
