"""occasional-redirect: a player that was redirected once stops at a withdrawal.

A title is on a server, and the CDN at `url` redirects to an overflow host only during a peak. The
server is paused until the page bypasses Sowatch, and the player loads the high variant's playlist
in that peak. Later the page's own request for it is not redirected, so it takes the low variant
over, and from then on takes the overflow host's URLs for other content.

With --control, the CDN redirects throughout.
"""

import signal
import time

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.script import IS_CONTROL, run_test
from variants import play_low_variant, publish_variants, wait_for_state
from web_testbed import CDN_DIRECTORY, FileHandler, FileServer, WebTestbed, describe_record

BYPASS_SECONDS = 20


def check_withdrawal() -> tuple[bool, str]:
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES)
    overflow = FileServer(CDN_DIRECTORY, "127.0.40.2")
    page = play_low_variant(testbed, publish_variants(testbed))

    def send_redirect(handler: FileHandler, path: str) -> bool:
        handler.send_content(302, b"", {"Location": overflow.url + path})
        return True

    testbed.cdn.intercept_request = send_redirect
    server = testbed.cluster.servers[1]
    server.send_signal(signal.SIGSTOP)
    page.seek_video(60)
    wait_for_state(page, "bypassed")
    server.send_signal(signal.SIGCONT)
    page.evaluate_script("hls.currentLevel = 1")
    time.sleep(BYPASS_SECONDS + 2)
    if not IS_CONTROL:
        testbed.cdn.intercept_request = lambda handler, path: False
    page.evaluate_script("hls.currentLevel = 0; video.currentTime = 120")
    page.wait_for_position(123)
    page.evaluate_script("hls.currentLevel = 1")

    testbed.cluster.run_sowatch("policy", "withdraw-title", "film")
    wait_for_state(page, "refused")
    page.seek_video(240)
    record = page.poll_record(lambda each: each["seconds"] >= 250 or each["fatalErrors"], 20)
    return (
        record["seconds"] < 250,
        f"after the withdrawal and a seek to 240 s: {describe_record(record)}",
    )


run_test(check_withdrawal, seconds=100, cores=1)
