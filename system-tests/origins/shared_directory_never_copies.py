"""copy-lock-livelock: servers copy titles from their origins, resume an interrupted copy, and may
share a content directory (docs/delivery.md: Distribute titles).

Two servers with `copied_titles` share a directory. The title has five subtitle renditions, whose
5,400 small files are in one piece. The origin takes 150 ms for each request, so that piece takes
about 140 s. With --control, only one of the servers has `copied_titles`.
"""

from harness.content import list_title_files, write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, read_clock
from hosts import ROOT
from scripted_origin import ScriptedOrigin
from single_tracker_cluster import start_single_tracker_cluster

LANGUAGES = ("de", "en", "es", "fr", "it")
SUBTITLE_COUNT, VIDEO_COUNT, SEGMENT_SECONDS = 1_080, 10, 6
FIRST_BYTE_DELAY_S = 0.15
# Twice the time of a copy, in case one server takes over from the other.
TIMEOUT_S = 300


def write_playlist(name: str, extension: str, segment_count: int) -> None:
    indexes = range(segment_count)
    lines = "".join(f"#EXTINF:{SEGMENT_SECONDS},\n{name}-{each}.{extension}\n" for each in indexes)
    playlist = f"#EXTM3U\n#EXT-X-TARGETDURATION:{SEGMENT_SECONDS}\n{lines}#EXT-X-ENDLIST\n"
    (ROOT / f"film/{name}.m3u8").write_text(playlist)


def write_title() -> None:
    for index in range(VIDEO_COUNT):
        write_random_file(ROOT / f"film/video-{index}.ts", 500_000)
    write_playlist("video", "ts", VIDEO_COUNT)
    master = "#EXTM3U\n"
    for name in LANGUAGES:
        for index in range(SUBTITLE_COUNT):
            text = f"WEBVTT\n\n00:00.000 --> 00:01.000\nThis is line {index} in {name}.\n"
            (ROOT / f"film/{name}-{index}.vtt").write_text(text)
        write_playlist(name, "vtt", SUBTITLE_COUNT)
        master += f'#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="{name}",URI="{name}.m3u8"\n'
    master += '#EXT-X-STREAM-INF:BANDWIDTH=700000,SUBTITLES="text"\nvideo.m3u8\n'
    (ROOT / "film/master.m3u8").write_text(master)


def check_copy() -> tuple[bool, str]:
    write_title()
    origin = ScriptedOrigin("127.0.30.1")
    cluster = start_single_tracker_cluster()
    cluster.run_sowatch("publish", f"{origin.url}/film/master.m3u8", "--name", "film")
    origin.first_byte_delay_s = FIRST_BYTE_DELAY_S
    initial_request_count = origin.request_count
    patterns_by_id = {1: ["*"], 2: [] if IS_CONTROL else ["*"]}
    servers = [
        cluster.start_server(server_id, content_directory="content", copied_titles=patterns)
        for server_id, patterns in patterns_by_id.items()
    ]
    start_time = read_clock()
    is_copied = bool(poll_until(lambda: list_title_files("content"), TIMEOUT_S, 1))
    return is_copied, (
        f"copied after {read_clock() - start_time:.0f} s and"
        f" {origin.request_count - initial_request_count} requests to the origin: {is_copied}; the"
        f" servers log {[server.read_last_log_line() for server in servers]}"
    )


run_test(check_copy, seconds=350, cores=0.5)
