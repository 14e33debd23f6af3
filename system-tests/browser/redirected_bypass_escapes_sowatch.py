"""redirected-bypass: a player that was bypassed during playback stops at a withdrawal.

A title is on a server, and the CDN at `url` redirects every request to an edge host. The server is
paused until the page bypasses Sowatch, and the player then changes to another variant. It resolves
that playlist's segments against the edge host, whose URLs the page takes for other content.

With --control, the CDN does not redirect.
"""

import signal
import time

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from web_testbed import (
    CDN_DIRECTORY,
    FileHandler,
    FileServer,
    Page,
    WebTestbed,
    describe_record,
    encode_title,
)

MASTER_PLAYLIST = """#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=200000
low/index.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=300000
high/index.m3u8
"""


def wait_for_state(page: Page, state: str) -> None:
    record = page.poll_record(lambda each: each["state"] == state, 60)
    require_condition(record["state"] == state, f"the state is {record['state']}, not {state}")


def check_redirected_bypass() -> tuple[bool, str]:
    encode_title("film/low", 300, kilobits=200)
    directory = encode_title("film/high", 300, kilobits=300).parent
    (directory / "master.m3u8").write_text(MASTER_PLAYLIST)
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES)
    edge = FileServer(CDN_DIRECTORY, "127.0.40.2")

    def send_redirect(handler: FileHandler, path: str) -> bool:
        handler.send_content(302, b"", {"Location": edge.url + path})
        return True

    if not IS_CONTROL:
        testbed.cdn.intercept_request = send_redirect
    testbed.publish_directory("film", "--piece-bytes", 131_072)
    page = testbed.open_page()
    page.create_sowatch("film", url=f"{testbed.cdn.url}/film/master.m3u8")
    wait_for_state(page, "active")
    page.evaluate_script(
        "playWithHls({startLevel: 0, maxMaxBufferLength: 12});"
        " void hls.on(Hls.Events.MANIFEST_PARSED, () => (hls.loadLevel = 0))"
    )
    page.wait_for_position(2)

    server = testbed.cluster.servers[1]
    server.send_signal(signal.SIGSTOP)
    page.seek_video(120)
    wait_for_state(page, "bypassed")
    server.send_signal(signal.SIGCONT)
    page.evaluate_script("hls.currentLevel = 1")
    time.sleep(5)

    testbed.cluster.run_sowatch("policy", "withdraw-title", "film")
    wait_for_state(page, "refused")
    page.seek_video(240)
    record = page.poll_record(lambda each: each["seconds"] >= 250 or each["fatalErrors"], 20)
    return (
        record["seconds"] < 250,
        f"after the withdrawal and a seek to 240 s: {describe_record(record)}",
    )


run_test(check_redirected_bypass, seconds=90, cores=1)
