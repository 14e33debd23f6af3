"""truncated-playlist: `publish` refuses a live or incomplete playlist (docs/delivery.md: HLS and
DASH), so viewers get every segment of a title that it has confirmed.

The origin sends playlists without Content-Length, and its first connection closes after half of the
lines. The playlist has #EXT-X-PLAYLIST-TYPE:VOD, and ends with #EXT-X-ENDLIST. With --control, the
response is complete.
"""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from hosts import ROOT, Nginx
from single_tracker_cluster import start_single_tracker_cluster

SEGMENT_COUNT = 20
PACKAGER_ADDRESS = ("127.0.30.2", 8080)
HEADER = "#EXTM3U\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:2\n"
SEGMENT_LINES = [f"#EXTINF:2,\n{index}.ts\n" for index in range(SEGMENT_COUNT)]
PLAYLIST = f"{HEADER}{''.join(SEGMENT_LINES)}#EXT-X-ENDLIST\n"
TRUNCATED_PLAYLIST = HEADER + "".join(SEGMENT_LINES[: SEGMENT_COUNT // 2])


class PlaylistHandler(BaseHTTPRequestHandler):
    """Writes each playlist as it goes, and ends it by closing the connection."""

    has_failed = IS_CONTROL

    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write((PLAYLIST if PlaylistHandler.has_failed else TRUNCATED_PLAYLIST).encode())
        PlaylistHandler.has_failed = True


def check_title() -> tuple[bool, str]:
    segments = [write_random_file(ROOT / f"{index}.ts", 200_000) for index in range(SEGMENT_COUNT)]
    packager = ThreadingHTTPServer(PACKAGER_ADDRESS, PlaylistHandler)
    threading.Thread(target=packager.serve_forever, daemon=True).start()
    proxy = "proxy_pass http://{}:{};".format(*PACKAGER_ADDRESS)
    origin = Nginx("127.0.30.1", f"location = /index.m3u8 {{ {proxy} }}")
    cluster = start_single_tracker_cluster()
    url = f"{origin.url}/index.m3u8"
    result = cluster.run_sowatch("publish", url, "--name", "film", check=False)
    if result.returncode:
        require_condition(not IS_CONTROL, f"`publish` fails: {result.stderr}")
        return True, f"`publish` refuses the title: {result.stderr}"
    viewer = cluster.start_viewer("film")
    played_count = sum(
        viewer.read_file(f"{index}.ts") == (200, segment) for index, segment in enumerate(segments)
    )
    return played_count == SEGMENT_COUNT, (
        f"`publish` prints {(result.stdout + result.stderr).strip()!r}; a viewer gets"
        f" {played_count} of {SEGMENT_COUNT} segments"
    )


run_test(check_title, seconds=25, cores=0.5)
