"""return-needs-cdn: a page returns to its servers after a bypass, also if the CDN is down by then.

A title is on a server. The server is paused until the page bypasses Sowatch, and the player loads
another variant's playlist from `url`. The server resumes, and the CDN fails. The page asks the CDN
whether that playlist redirects, gets no answer, and leaves the player with the CDN.

With --control, the player does not change its variant.
"""

import signal
import time

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.script import IS_CONTROL, run_test
from variants import play_low_variant, publish_variants, wait_for_state
from web_testbed import FileHandler, WebTestbed, describe_record

BYPASS_SECONDS = 20


def send_error(handler: FileHandler, _path: str) -> bool:
    handler.send_content(503, b"")
    return True


def check_return() -> tuple[bool, str]:
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES)
    page = play_low_variant(testbed, publish_variants(testbed))

    server = testbed.cluster.servers[1]
    server.send_signal(signal.SIGSTOP)
    page.seek_video(120)
    wait_for_state(page, "bypassed")
    server.send_signal(signal.SIGCONT)
    if not IS_CONTROL:
        page.evaluate_script("hls.currentLevel = 1")
    page.wait_for_position(122)
    page.evaluate_script("hls.stopLoad()")
    time.sleep(BYPASS_SECONDS)

    testbed.cdn.intercept_request = send_error
    page.evaluate_script("video.currentTime = 240; hls.startLoad(240)")
    record = page.poll_record(lambda each: each["seconds"] >= 245 or each["fatalErrors"], 60)
    is_playing = record["seconds"] >= 245 and record["state"] == "active"
    return is_playing, f"after a seek to 240 s: {describe_record(record)}"


run_test(check_return, seconds=90, cores=1)
