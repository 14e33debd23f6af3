"""expiry-refusal: a page with `url` plays on from there when its pass expires in an outage.

Four pages play a title from a server, with credentials of 120 s. The account service and the web
gateway are killed. A pass expires at a whole second, but a page counts the full 120 s from its
request, so it uses the pass for up to 1 s too long. It takes the server's 403 in that time for a
refusal of the user, which only an account service can end, and the player gets a fatal error.
Each page seeks in that second. Without the seek, only a page that needs a piece then stops.

With --control, the server is killed too, 3 s before the first pass expires.
"""

import time

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.script import IS_CONTROL, run_test
from harness.waiting import read_clock
from web_testbed import WebTestbed, describe_record, encode_title

CREDENTIAL_S, PAGE_COUNT = 120, 4


def check_expiry() -> tuple[bool, str]:
    encode_title("film", 240, kilobits=500)
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES, credential_seconds=CREDENTIAL_S)
    testbed.publish_directory("film", "--piece-bytes", 65_536)
    pages = [testbed.open_page(is_private=True) for _ in range(PAGE_COUNT)]
    start_time = read_clock()
    for page in pages:
        # The credential is then issued late in a second.
        time.sleep((0.6 - time.time()) % 1)
        page.play_with_hls("film", url=f"{testbed.cdn.url}/film/index.m3u8")
        seek_delay_ms = (int(time.time()) + CREDENTIAL_S + 0.1 - time.time()) * 1_000
        page.evaluate_script(f"setTimeout(() => (video.currentTime = 200), {seek_delay_ms})")
        page.wait_for_position(0.5)
    testbed.cluster.account.stop_process()
    testbed.gateway.stop_process()

    time.sleep(start_time + CREDENTIAL_S - 3 - read_clock())
    if IS_CONTROL:
        testbed.cluster.servers[1].stop_process()
    records = [
        page.poll_record(lambda each: each["seconds"] >= 220 or each["fatalErrors"], 50)
        for page in pages
    ]
    stopped = [describe_record(record) for record in records if record["seconds"] < 220]
    return not stopped, f"{len(stopped)} of {PAGE_COUNT} pages stopped: {stopped}"


run_test(check_expiry, seconds=200, cores=1)
