"""no-start: hls.js with its default settings must start a title on a downlink of about twice its
lowest rendition.

The downlink has 1 Mbit/s, and the lowest rendition with audio 0.53 Mbit/s. With --control, the
title is published with --piece-bytes 250000, on the same downlink. Requires ffmpeg and Chromium.
"""

import http.server
import json
import queue
import threading
from pathlib import Path

from harness.builds import PLAYER_MODULES
from harness.links import limit_rate
from harness.processes import run_command, start_process
from harness.script import IS_CONTROL, run_test
from topology import SMALL_HEAP_OPTIONS, publish_path, start_cluster

PLAYER_SCRIPT = PLAYER_MODULES / "hls.js/dist/hls.min.js"
ENTRY_NAME = "master.m3u8"
DOWNLINK_MBIT = 1
VIEWER_ADDRESS = "127.0.1.1"
PAGE_ADDRESS = ("127.0.0.1", 8000)
PAGE_ORIGIN = "http://%s:%d" % PAGE_ADDRESS
TIMEOUT_S = 75
START_PLAYER = """
const player = new Hls();
player.on(Hls.Events.ERROR, (_, error) => recordError(error.details, error.fatal));
player.loadSource(url);
player.attachMedia(video);
"""
PAGE = f"""<!doctype html><video muted autoplay></video>
<script src="player.js"></script><script type="module">
const url = location.hash.slice(1), video = document.querySelector("video"), errors = [];
const getSeconds = () => Math.round(performance.now() / 1000);
const recordError = (name, isFatal) =>
  errors.push(`${{isFatal ? "fatal " : ""}}${{name}} at ${{getSeconds()}} s`);
{START_PLAYER}
while (video.currentTime < 5 && getSeconds() < {TIMEOUT_S})
  await new Promise((resolve) => setTimeout(resolve, 100));
const body = JSON.stringify({{position: video.currentTime, seconds: getSeconds(), errors}});
await fetch("/", {{method: "POST", body}});
</script>"""
results = queue.Queue()


class PageHandler(http.server.SimpleHTTPRequestHandler):
    def do_POST(self):
        results.put(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(204)
        self.end_headers()

    def log_message(self, *arguments):
        pass


def encode_title():
    Path("film").mkdir()
    renditions = " ".join(
        "-map 0"
        f" -s:v:{index} {size} -b:v:{index} {rate}"
        f" -maxrate:v:{index} {rate} -bufsize:v:{index} {rate}"
        for index, (size, rate) in enumerate([("160x90", "400k"), ("320x180", "1200k")])
    )
    run_command(
        "ffmpeg -v error -nostdin -f lavfi -i testsrc2=size=320x180:rate=5:duration=180 -f"
        f" lavfi -i sine=duration=180 {renditions} -map 1 -c:a aac -aac_coder fast -b:a 128k"
        " -c:v libx264 -preset ultrafast -nal-hrd cbr -g 20 -f dash -seg_duration 4"
        " -hls_playlist 1 -adaptation_sets",
        "id=0,streams=v id=1,streams=a",
        "film/manifest.mpd",
    )


def play_url(url):
    Path("index.html").write_text(PAGE)
    Path("player.js").write_bytes(PLAYER_SCRIPT.read_bytes())
    threading.Thread(
        target=http.server.ThreadingHTTPServer(PAGE_ADDRESS, PageHandler).serve_forever, daemon=True
    ).start()
    options = (
        "--headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking"
        " --disable-component-update"
    )
    start_process(
        "browser",
        [
            "chromium",
            *options.split(),
            f"--user-data-dir={Path.cwd()}/browser",
            f"{PAGE_ORIGIN}/#{url}",
        ],
    )
    return results.get(timeout=TIMEOUT_S + 60)


def check_start():
    encode_title()
    cluster = start_cluster(java_options=SMALL_HEAP_OPTIONS)
    publish_path(cluster, "film", *(["--piece-bytes", 250_000] if IS_CONTROL else []))
    viewer = cluster.start_viewer(
        "film", "--local-address", VIEWER_ADDRESS, "--allow-origin", PAGE_ORIGIN
    )
    limit_rate(1, f"ip dst {VIEWER_ADDRESS}", DOWNLINK_MBIT)
    result = play_url(viewer.get_url(ENTRY_NAME))
    figure = (
        f"{result['position']:.0f} s played after {result['seconds']} s; errors:"
        f" {result['errors']}; expected: 5 s played within {TIMEOUT_S} s, and no fatal error"
    )
    return (
        result["position"] >= 5 and not any(error.startswith("fatal") for error in result["errors"])
    ), figure


run_test(check_start, seconds=110, cores=2)
