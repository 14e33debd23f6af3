"""ffmpeg plays the same packets through Sowatch as from the origin, or `publish URL` refuses the
title (docs/origins.md). It must accept a layout whose redirects and queries select nothing.

The layouts are generated from a seed: HLS or DASH, with redirects, absolute references, base URLs,
queries and error bodies. Each directory of the origin has another encoding under the same file
names, so a misresolved reference plays other packets. With --control, every layout is plain.
"""

import random
import re
import subprocess
import threading
import urllib.parse
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness.processes import run_command
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import require_condition
from single_tracker_cluster import start_single_tracker_cluster

LAYOUT_COUNT = 24
ORIGIN_HOST, FRONT_END_HOST = "127.0.30.1:8080", "127.0.30.2:8080"
DIRECTORIES = ["", "a/", "v2/", "v2/a/"]
DIRECTORIES += [f"{directory}b/" for directory in DIRECTORIES]
ERROR_BODIES = [b"<!doctype html><p>Sign in", b'{"error": 1}', b"<Error>denied</Error>", b"Expired"]
HLS = "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n{}\n#EXTINF:1,\n{}\n#EXT-X-ENDLIST\n"
MASTER = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=100000\n{}\n"
MPD = """<?xml version="1.0"?><MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static"
profiles="urn:mpeg:dash:profile:isoff-live:2011" mediaPresentationDuration="PT2S">{}<Period>{}
<AdaptationSet contentType="video"><Representation id="v" mimeType="video/mp4" bandwidth="100000">
<SegmentList duration="1" startNumber="0"><Initialization sourceURL="{}"/><SegmentURL media="{}"/>
<SegmentURL media="{}"/></SegmentList></Representation></AdaptationSet></Period></MPD>"""


@dataclass
class Layout:
    playlists: dict[str, str]
    has_front_end: bool
    # "playlist" or "all" are redirected from the title's directory to v2/.
    redirect: str
    entry_query: str
    error_body: bytes | None

    def must_be_accepted(self) -> bool:
        texts = [self.entry_query, *self.playlists.values()]
        is_selected = any("language" in text for text in texts)
        return not (self.redirect or self.error_body or is_selected)


layouts_by_name: dict[str, Layout] = {}


def generate_layout(generator: random.Random, name: str) -> Layout:
    def choose_value(plain: object, *others: object, probability: float = 0.25):
        is_plain = IS_CONTROL or generator.random() >= probability
        return plain if is_plain else generator.choice(others)

    def choose_directory(*relative_directories: str) -> str:
        root = generator.choice(["", f"http://{ORIGIN_HOST}"]) + f"/{name}/"
        relative = generator.choice(relative_directories)
        return choose_value(relative, root, root + "a/", probability=0.4)

    query = choose_value("", "?v=1", "?v=1", "?language=de")
    kind = generator.choice(["media", "master", "mpd", "mpd"])
    if kind == "mpd":
        outer, inner = choose_directory("", "a/"), choose_directory("")
        # ffmpeg follows the standard for a relative inner base only below an absolute URL.
        inner = "b/" if outer.startswith("http") and not inner else inner
        bases = [f"<BaseURL>{base}</BaseURL>" if base else "" for base in (outer, inner)]
        directory = choose_directory("")
        references = [directory + file + query for file in ("init.mp4", "0.m4s", "1.m4s")]
        playlists = {"index.mpd": MPD.format(*bases, *references)}
    else:
        media = HLS.format(*(f"{choose_directory('')}{index}.ts{query}" for index in range(2)))
        master = MASTER.format(choose_directory("", "a/") + "video.m3u8")
        playlists = {"index.m3u8": master if kind == "master" else media, "video.m3u8": media}
    return Layout(
        playlists,
        has_front_end=choose_value(False, True),
        redirect=choose_value("", "playlist", "all", probability=0.35),
        entry_query=choose_value("", "?token=1", "?language=de"),
        error_body=choose_value(None, *ERROR_BODIES, probability=0.15),
    )


class OriginHandler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        url = urllib.parse.urlsplit(self.path)
        name, _, path = url.path[1:].partition("/")
        directory, file_name = path[: path.rfind("/") + 1], path[path.rfind("/") + 1 :]
        layout = layouts_by_name.get(name)
        if not layout or directory not in DIRECTORIES:
            self.send_error(404)
        elif self.headers["Host"] == FRONT_END_HOST:
            self.send_redirect(f"http://{ORIGIN_HOST}{self.path}")
        elif not directory.startswith("v2/") and (
            layout.redirect == "all" or (layout.redirect and file_name.startswith("index."))
        ):
            self.send_redirect(self.path.replace(f"/{name}/", f"/{name}/v2/"))
        elif file_name in layout.playlists:
            self.send_body(layout.playlists[file_name].encode())
        elif layout.error_body and file_name.startswith("1."):
            self.send_body(layout.error_body)
        else:
            index = len(DIRECTORIES) if "language" in url.query else DIRECTORIES.index(directory)
            file = Path(f"encoding-{index}", file_name)
            self.send_body(file.read_bytes()) if file.is_file() else self.send_error(404)

    def send_redirect(self, location: str) -> None:
        self.send_response(302)
        self.send_header("Location", location)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def send_body(self, content: bytes) -> None:
        match = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))
        offset = int(match[1]) if match else 0
        body = content[offset : int(match[2]) + 1 if match and match[2] else None]
        self.send_response(206 if match else 200)
        if match:
            last_offset = offset + len(body) - 1
            self.send_header("Content-Range", f"bytes {offset}-{last_offset}/{len(content)}")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *arguments: object) -> None:
        pass


class OriginServer(ThreadingHTTPServer):
    request_queue_size = 128


def encode_segments(index: int) -> None:
    directory = Path(f"encoding-{index}")
    directory.mkdir()
    source = f"testsrc2=size=160x90:rate=10:duration=2,hue=h={40 * index}"
    for options, pattern in (("", "%d.ts"), ("-hls_segment_type fmp4", "%d.m4s")):
        run_command(
            f"ffmpeg -v error -y -f lavfi -i {source} -c:v libx264 -preset ultrafast -g 10 -f hls"
            f" -hls_time 1 {options} -hls_segment_filename {directory / pattern}"
            f" {directory}/unused.m3u8"
        )


def read_packets(url: str) -> list[str]:
    """Returns the digest of each packet that ffmpeg gets, also before an error."""
    command = ["ffmpeg", "-v", "quiet", "-i", url, *"-map 0 -c copy -f framemd5 -".split()]
    output = subprocess.run(command, capture_output=True, text=True, timeout=60).stdout
    return [line.split(",")[5].strip() for line in output.splitlines() if line[0] != "#"]


def check_layouts() -> tuple[bool, str]:
    for index in range(len(DIRECTORIES) + 1):
        encode_segments(index)
    for host in (ORIGIN_HOST, FRONT_END_HOST):
        address, port = host.split(":")
        server = OriginServer((address, int(port)), OriginHandler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster = start_single_tracker_cluster()
    problems, compared_count, refused_count = [], 0, 0
    for index in range(LAYOUT_COUNT):
        name = f"title-{index}"
        layout = layouts_by_name[name] = generate_layout(random.Random(f"{VARIANT} {index}"), name)
        host = FRONT_END_HOST if layout.has_front_end else ORIGIN_HOST
        url = f"http://{host}/{name}/{next(iter(layout.playlists))}{layout.entry_query}"
        options = ["--name", name, "--allow-host", ORIGIN_HOST]
        result = cluster.run_sowatch("publish", url, *options, check=False)
        if result.returncode:
            refused_count += 1
            if layout.must_be_accepted():
                problems.append(f"{name} is refused: {result.stderr.strip()}; {layout}")
        elif layout.error_body:
            problems.append(f"{name} is published with an error body; {layout}")
        elif expected_packets := read_packets(url):
            compared_count += 1
            viewer = cluster.start_viewer(name)
            packets = read_packets(viewer.get_url())
            viewer.stop_process()
            if packets != expected_packets:
                problems.append(f"{name} plays {len(packets)} other packets; {layout}")
    require_condition(problems or compared_count >= LAYOUT_COUNT // 4, "too few titles play")
    return not problems, f"{compared_count} compared, {refused_count} refused; problems: {problems}"


run_test(check_layouts, seconds=150, cores=1, variants=("seed-2",))
