"""isolated-gateway: a page leaves a web gateway that reaches no tracker, if another one does.

A page is connected to one of two gateways. That gateway is then cut off from the tracker. It keeps
echoing the page's empty messages, closes no connection and reports itself as ready, so the page
gets no list for as long as the partition lasts.

With --control, that gateway is killed instead.
"""

import time

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.network import set_firewall
from harness.script import IS_CONTROL, run_test
from harness.web_gateway import WEB_GATEWAY_PORT
from web_testbed import WebTestbed, describe_record, encode_title, list_events

GATEWAY_URLS = [f"ws://127.0.30.{number}:{WEB_GATEWAY_PORT}/v1/datagrams" for number in (1, 2)]
FIRST_GROUP_ID = 47100
OBSERVATION_S = 90


def check_isolated_gateway() -> tuple[bool, str]:
    encode_title("film", 240, kilobits=300)
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES, web={"gateway_urls": GATEWAY_URLS})
    testbed.gateway.stop_process()
    gateways = [testbed.gateway, testbed.cluster.add_web_gateway(2)]
    for index, gateway in enumerate(gateways):
        gateway.prefix = ["setpriv", f"--regid={FIRST_GROUP_ID + index}", "--keep-groups"]
        gateway.start_process()
        gateway.wait_until_ready()
    testbed.publish_directory("film", "--piece-bytes", 131_072)
    page = testbed.open_page()
    page.play_with_hls("film")
    record = page.poll_record(lambda each: list_events(each, "list"), 60)
    index = GATEWAY_URLS.index(list_events(record, "gateway")[-1]["url"])

    if IS_CONTROL:
        gateways[index].stop_process()
    else:
        address = testbed.cluster.trackers[1].address
        set_firewall(f"meta skgid {FIRST_GROUP_ID + index} ip daddr {address} drop", hook="output")
    start_ms = page.read_record()["timeMs"] + 3_000
    time.sleep(OBSERVATION_S)
    record = page.read_record()
    lists = [event for event in list_events(record, "list") if event["timeMs"] > start_ms]
    return (
        bool(lists),
        f"{len(lists)} lists in {OBSERVATION_S} s; the gateway is ready:"
        f" {gateways[index].is_ready()}; {describe_record(record)}",
    )


run_test(check_isolated_gateway, seconds=150, cores=1)
