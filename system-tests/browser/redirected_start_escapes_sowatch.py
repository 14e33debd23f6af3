"""redirected-start: a player that started from a redirecting `url` stops at a withdrawal.

A title is published from a CDN that redirects every request to an edge host, which --allow-host
names. The account service is paused for the page's first 5 s, so the player takes its playlist from
`url`, and resolves the segments against the edge host. The session then opens. `url` is one of the
title's origins, so the page reports `active`, but it takes the edge host's URLs for those of other
content. No segment is verified or counted as bypassed, and a withdrawal does not stop the player.

With --control, the CDN does not redirect.
"""

import signal
import time

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import require_condition
from web_testbed import (
    CDN_DIRECTORY,
    FileHandler,
    FileServer,
    WebTestbed,
    describe_record,
    encode_title,
)


def check_redirected_start() -> tuple[bool, str]:
    encode_title("film", 200, kilobits=300)
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES, server_count=0)
    edge = FileServer(CDN_DIRECTORY, "127.0.40.2")

    def send_redirect(handler: FileHandler, path: str) -> bool:
        handler.send_content(302, b"", {"Location": edge.url + path})
        return True

    if not IS_CONTROL:
        testbed.cdn.intercept_request = send_redirect
    url = testbed.publish_url("film", "--allow-host", "127.0.40.2:8080")
    page = testbed.open_page()
    testbed.cluster.account.send_signal(signal.SIGSTOP)
    (page.play_with_shaka if VARIANT == "shaka" else page.play_with_hls)("film", url=url)
    time.sleep(5)
    testbed.cluster.account.send_signal(signal.SIGCONT)
    active = page.poll_record(lambda record: record["state"] == "active", 30)
    require_condition(active["bypassedRequestCount"], "the player did not start from url")
    page.seek_video(80)
    playing = page.wait_for_position(83)

    testbed.cluster.run_sowatch("policy", "withdraw-title", "film")
    refused = page.poll_record(lambda record: record["state"] == "refused", 60)
    require_condition(refused["state"] == "refused", "the page has not learned of the withdrawal")
    page.seek_video(160)
    final = page.poll_record(lambda record: record["seconds"] >= 170 or record["fatalErrors"], 20)
    is_verified = playing["state"] != "active" or playing["deliveredBytes"] > 0
    return (
        is_verified and final["seconds"] < 170,
        f"after the start: {describe_record(playing)};"
        f" after the withdrawal and a seek to 160 s: {describe_record(final)}",
    )


run_test(check_redirected_start, seconds=70, cores=1, variants=["shaka"])
