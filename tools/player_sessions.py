"""One job of benchmark-players: a cluster, nginx and a shaped link in one network namespace."""

import collections
import contextlib
import dataclasses
import fcntl
import functools
import http.server
import json
import multiprocessing
import os
import queue
import re
import select
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster, start_cluster

PLAYERS = ["hls.js", "shaka", "dashjs", "ffmpeg"]
PAGE_ORIGIN = "http://127.0.0.1:8000"
VIEWER_ADDRESS = "127.0.1.1"
PEER_ADDRESS = "127.0.1.2"
NGINX_ADDRESS = "127.0.2.1"
ROUND_TRIP_S = 0.025
QUEUE_BYTES = 96_000
AUDIO_KBIT = 128
CLIP_SECONDS = 64
SEEK_SHARE = 0.6
TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x0001, 0x1000
NGINX_CONFIG = """
daemon off; master_process off; user root; pid nginx.pid; events {}
http {
  access_log off; sendfile on;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .;
  scgi_temp_path .;
  server { listen %s:80; root "%s"; add_header Access-Control-Allow-Origin *; }
}
"""
Result = dict[str, Any]
page_results: queue.Queue[Result] = queue.Queue()


@dataclasses.dataclass(frozen=True)
class Ladder:
    seconds: int
    kbit_by_height: dict[int, int]


@dataclasses.dataclass(frozen=True)
class Cell:
    title: str
    player: str
    rate_mbit: float
    repeat_count: int
    seconds: int
    has_peer: bool


# Filler data gives small pictures, which decode cheaply, the bitrates of large ones.
LADDERS = {
    "short": Ladder(384, {90: 400, 126: 1_200, 180: 2_500, 216: 5_000}),
    "long": Ladder(7_200, {90: 200, 126: 400, 180: 700, 216: 1_200}),
}


class PageHandler(http.server.SimpleHTTPRequestHandler):
    def do_POST(self) -> None:
        page_results.put(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(204)
        self.end_headers()

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


def run_command(command: str, *arguments: object) -> str:
    words = [*command.split(), *map(str, arguments)]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def encode_ladder(ladder: Ladder, directory: Path) -> None:
    """Repeats one clip, in segments of 4 s with both an MPD and HLS playlists."""
    clip = directory.with_suffix(".mp4")
    if directory.exists() and not clip.exists():
        return
    directory.mkdir(parents=True, exist_ok=True)
    renditions = " ".join(
        f"-map 0 -s:v:{index} {height * 16 // 9}x{height} -b:v:{index} {kbit}k"
        f" -maxrate:v:{index} {kbit}k -bufsize:v:{index} {kbit}k"
        for index, (height, kbit) in enumerate(ladder.kbit_by_height.items())
    )
    run_command(
        f"ffmpeg -v error -y -f lavfi -i testsrc2=size=384x216:rate=10:duration={CLIP_SECONDS}"
        f" {renditions} -c:v libx264 -preset ultrafast -nal-hrd cbr -g 40",
        clip,
    )
    bitrates = " ".join(
        f"-b:v:{index} {kbit}k" for index, kbit in enumerate(ladder.kbit_by_height.values())
    )
    run_command(
        "ffmpeg -v error -stream_loop -1 -i",
        clip,
        *f"-f lavfi -i anoisesrc=seed=1 -map 0 -map 1 -c:v copy {bitrates} -c:a aac".split(),
        *f"-aac_coder fast -b:a {AUDIO_KBIT}k -t {ladder.seconds} -f dash -seg_duration 4".split(),
        *("-hls_playlist", 1, "-adaptation_sets", "id=0,streams=v id=1,streams=a"),
        directory / "stream.mpd",
    )
    clip.unlink()


def relay_packets(descriptor: int) -> None:
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout_s = max(0, packets[0][0] - time.monotonic()) if packets else None
        if select.select([descriptor], [], [], timeout_s)[0]:
            packets.append((time.monotonic() + ROUND_TRIP_S, os.read(descriptor, 65_536)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


def create_link(account_port: int) -> None:
    """Packets to the viewer, and from nginx or the account service, queue and are then delayed.

    The delay is that of a TUN device, which needs no netem in the kernel.
    """
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN | IFF_NO_PI))
    multiprocessing.get_context("fork").Process(
        target=relay_packets, args=(descriptor,), daemon=True
    ).start()
    run_command("ip link set delay up txqueuelen 10000")
    settings = {"delay/route_localnet": 1, "delay/accept_local": 1}
    settings |= {"delay/rp_filter": 0, "all/rp_filter": 0}
    for key, value in settings.items():  # These belong to the network namespace.
        Path(f"/proc/sys/net/ipv4/conf/{key}").write_text(str(value))
    # No session may start with the congestion window of an earlier one.
    Path("/proc/sys/net/ipv4/tcp_no_metrics_save").write_text("1")
    run_command("ip link set lo mtu 1500 gso_max_segs 1")
    run_command("tc qdisc add dev lo root handle 1: htb")
    run_command("tc qdisc add dev lo clsact")
    set_link_rate(50)
    run_command(f"tc qdisc add dev lo parent 1:1 bfifo limit {QUEUE_BYTES}")
    for selector in (
        f"dst {VIEWER_ADDRESS}",
        f"src {NGINX_ADDRESS}",
        f"sport {account_port} 0xffff",
    ):
        match = f"protocol ip prio 1 u32 match ip {selector}"
        run_command(f"tc filter add dev lo parent 1: {match} flowid 1:1")
        run_command(f"tc filter add dev lo ingress {match} action mirred egress redirect dev delay")


def set_link_rate(rate_mbit: float) -> None:
    rate = f"rate {round(1_000 * rate_mbit)}kbit burst 15000 cburst 15000 quantum 1500"
    run_command(f"tc class replace dev lo parent 1: classid 1:1 htb {rate}")


def read_link_bytes() -> int:
    return int(re.findall(r"Sent (\d+) bytes", run_command("tc -s class show dev lo"))[0])


@contextlib.contextmanager
def run_process(command: Sequence[object], **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    process = subprocess.Popen([str(each) for each in command], start_new_session=True, **options)
    try:
        yield process
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


@contextlib.contextmanager
def open_viewer(cluster: LocalCluster, title: str, address: str) -> Iterator[str]:
    """Yields the URL of the title's directory."""
    name = f"viewer-{address}"
    options = f"--json --local-address {address} --allow-origin {PAGE_ORIGIN} --state-directory"
    process = cluster.start_process(
        name, "master.m3u8", "watch", title, *options.split(), cluster.directory / name
    )
    log = cluster.directory / f"{name}.log"
    try:
        yield re.findall(r"(http://\S+/)master.m3u8", log.read_text())[0]
    finally:
        process.terminate()
        process.wait()
        print(" ".join(log.read_text().split()), file=sys.stderr)
        shutil.rmtree(cluster.directory / name)


def read_files(url: str, paths: list[Path]) -> None:
    for path in paths:
        with urllib.request.urlopen(url + path.name) as response:
            if response.read() != path.read_bytes():
                raise RuntimeError(f"{url}{path.name} differs from {path}")


def play_in_browser(cell: Cell, url: str) -> Result:
    entry = "master.m3u8" if cell.player == "hls.js" else "stream.mpd"
    query = {"player": cell.player, "url": url + entry, "seconds": cell.seconds}
    page_url = f"{PAGE_ORIGIN}/index.html?{urllib.parse.urlencode(query)}"
    options = (
        "--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-sync"
        " --disable-background-networking --disable-component-update"
    ).split()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        command = ["chromium", *options, f"--user-data-dir={profile}", page_url]
        with run_process(command, stderr=subprocess.DEVNULL):
            result = page_results.get(timeout=2 * cell.seconds + 240)
    if not result["errors"]:
        kbit_by_height = LADDERS[cell.title].kbit_by_height
        seconds = result["seconds_by_height"]
        kilobits = sum(kbit_by_height[int(height)] * each for height, each in seconds.items())
        result["mbit"] = (kilobits / sum(seconds.values()) + AUDIO_KBIT) / 1_000
    return result


def time_ffmpeg(url: str, start_s: float, seconds: int) -> float:
    """Returns the time to the first frame. Then ffmpeg reads its lowest rendition at full speed.

    It plays the MPD, because its HLS reader decodes garbage after a seek in fragmented MP4.
    """
    command = (
        f"ffmpeg -v error -xerror -nostdin -ss {start_s} -i {url}stream.mpd -map 0:v:0 -map 0:a:0"
        f" -t {seconds} -flush_packets 1 -f framecrc -"
    )
    start_time = time.monotonic()
    with subprocess.Popen(command.split(), stdout=subprocess.PIPE) as process:
        assert process.stdout
        times = [time.monotonic() for line in process.stdout if line.startswith(b"0,")]
    if process.returncode or not times:
        raise RuntimeError(f"ffmpeg has exited with {process.returncode}")
    return times[0] - start_time


def run_session(cluster: LocalCluster, cell: Cell, source: str) -> Result:
    open_times = []

    @contextlib.contextmanager
    def open_source() -> Iterator[str]:
        start_time = time.monotonic()
        with (
            contextlib.nullcontext(f"http://{NGINX_ADDRESS}/{cell.title}/")
            if source == "nginx"
            else open_viewer(cluster, cell.title, VIEWER_ADDRESS)
        ) as url:
            open_times.append(time.monotonic() - start_time)
            yield url
        time.sleep(1)  # The link's queue empties.

    initial_bytes = read_link_bytes()
    if cell.player == "ffmpeg":
        # It seeks by starting again, so the seek gets a viewer that has fetched nothing.
        ladder = LADDERS[cell.title]
        mbit = (min(ladder.kbit_by_height.values()) + AUDIO_KBIT) / 1_000
        result: Result = {"errors": [], "stall_s": 0, "mbit": mbit}
        for key, share in (("start_s", 0), ("seek_s", SEEK_SHARE)):
            with open_source() as url:
                result[key] = time_ffmpeg(url, round(share * ladder.seconds), cell.seconds)
    else:
        with open_source() as url:
            result = play_in_browser(cell, url)
    link_mb = (read_link_bytes() - initial_bytes) / 1e6
    return result | {"source": source, "link_mb": link_mb, "open_s": open_times[0]}


def run_cell(cluster: LocalCluster, cell: Cell, media: Path) -> None:
    set_link_rate(cell.rate_mbit)
    with contextlib.ExitStack() as resources:
        if cell.has_peer:
            url = resources.enter_context(open_viewer(cluster, cell.title, PEER_ADDRESS))
            read_files(url, sorted((media / cell.title).iterdir()))
            time.sleep(10)  # It reports its pieces.
        for _ in range(cell.repeat_count):
            for source in ("nginx", "sowatch"):
                result = run_session(cluster, cell, source) | {"cell": dataclasses.asdict(cell)}
                print(json.dumps(result), flush=True)
                print(json.dumps(result), file=sys.stderr)


def publish_title(cluster: LocalCluster, title: str, media: Path, uses_origin: bool) -> None:
    if not uses_origin:
        cluster.run_command("publish", media / title)
        return
    set_link_rate(1_000)
    start_time = time.monotonic()
    cluster.run_command("publish", f"http://{NGINX_ADDRESS}/{title}/master.m3u8", "--name", title)
    print(f"published {title} in {time.monotonic() - start_time:.1f} s", file=sys.stderr)


def main() -> None:
    job = json.loads(sys.argv[1])
    media = Path(job["media"])
    run_command("ip link set lo up")
    with start_cluster(Path(job["launcher"]), 0 if job["uses_origin"] else 1) as cluster:
        create_link(urllib.parse.urlsplit(cluster.environment["SOWATCH_ACCOUNT"]).port or 0)
        handler = functools.partial(PageHandler, directory=str(Path(__file__).parent / "players"))
        page_server = http.server.ThreadingHTTPServer(("127.0.0.1", 8000), handler)
        threading.Thread(target=page_server.serve_forever, daemon=True).start()
        config = cluster.directory / "nginx.conf"
        config.write_text(NGINX_CONFIG % (NGINX_ADDRESS, media))
        with run_process(["nginx", "-e", "stderr", "-p", cluster.directory, "-c", config]):
            cells = [Cell(**each) for each in job["cells"]]
            for title in sorted({cell.title for cell in cells}):
                publish_title(cluster, title, media, job["uses_origin"])
                # A server in production has compiled its code.
                with open_viewer(cluster, title, PEER_ADDRESS) as url:
                    read_files(url, sorted((media / title).iterdir())[:200])
            print("ready", flush=True)
            sys.stdin.read()
            for cell in cells:
                run_cell(cluster, cell, media)


if __name__ == "__main__":
    main()
