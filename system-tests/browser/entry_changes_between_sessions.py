"""entry-changes: an open player keeps its rendition when the page joins again.

A title has `index.m3u8` and `dubbed/index.m3u8`, each beside segments with the same names, and
`url` is the second. Both paths end that URL, so each session reads `url` to choose. The device
sleeps, and the CDN fails. The next session then chooses the first, and serves its segments.

With --control, the CDN stays up.
"""

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.script import IS_CONTROL, run_test
from variants import wait_for_state
from web_testbed import (
    FileHandler,
    WebTestbed,
    describe_record,
    encode_title,
    find_wrong_loads,
    list_events,
)

MASTER_PLAYLIST = """#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=200000
original.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=200000
dubbed/index.m3u8
"""


def send_error(handler: FileHandler, _path: str) -> bool:
    handler.send_content(503, b"")
    return True


def check_rendition() -> tuple[bool, str]:
    root_directory = encode_title("film", 120, 200, seed=1)
    (root_directory / "index.m3u8").rename(root_directory / "original.m3u8")
    (root_directory / "index.m3u8").write_text(MASTER_PLAYLIST)
    directory = encode_title("film/dubbed", 120, 200, seed=90)
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES)
    testbed.publish_directory("film", "--piece-bytes", 131_072)
    page = testbed.open_page()
    page.create_sowatch("film", url=f"{testbed.cdn.url}/film/dubbed/index.m3u8")
    wait_for_state(page, "active")
    page.call_function("playWithHls", {})
    page.wait_for_position(2)

    if not IS_CONTROL:
        testbed.cdn.intercept_request = send_error
    page.evaluate_script("const { now } = Date; void (Date.now = () => now() + 600_000)")
    page.poll_record(lambda each: len(list_events(each, "join")) > 1, 30)
    page.seek_video(80)
    record = page.poll_record(lambda each: each["seconds"] >= 83 or each["fatalErrors"], 30)
    wrong_names = find_wrong_loads(record, directory)
    return (
        record["seconds"] >= 83 and not wrong_names,
        f"{describe_record(record)}; segments of the other rendition: {wrong_names[:4]}",
    )


run_test(check_rendition, seconds=50, cores=1)
