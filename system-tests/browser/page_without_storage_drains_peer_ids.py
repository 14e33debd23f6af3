"""drained-peer-ids: one page uses one peer id, also if it has no storage.

A user has four tabs, so a fifth has no storage. It plays a title that was never published from
`url`, and tries Sowatch again every 10 to 30 s. Each attempt forgets the previous credential, and
takes a new peer id. That uses up `new_peer_ids_per_hour`, and the user's next device gets 429.
The limit is 8 here. With the default of 30, the page needs about 10 minutes.

With --control, there are three other tabs, so the page has storage.
"""

import json
import time

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.http_client import send_request
from harness.identity_provider import IdentityProvider
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from web_testbed import Page, WebTestbed, describe_record, encode_title

PEER_ID_LIMIT, PLAYBACK_S = 8, 120


def open_tab(testbed: WebTestbed, token: str, title: str) -> Page:
    page = testbed.open_page()
    options = {
        "accountUrl": testbed.cluster.account.url,
        "title": title,
        "url": f"{testbed.cdn.url}/{title}/index.m3u8",
    }
    page.evaluate_script(f"createSowatch({{...{json.dumps(options)}, getToken: () => '{token}'}})")
    return page


def check_peer_ids() -> tuple[bool, str]:
    encode_title("film", 20, kilobits=300)
    encode_title("unpublished", 200, kilobits=300)
    provider = IdentityProvider()
    login = {**provider.login, "new_peer_ids_per_hour": PEER_ID_LIMIT}
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES, server_count=0, login=login)
    testbed.cluster.run_sowatch("publish", f"{testbed.cdn.url}/film/index.m3u8", "--name", "film")
    token = provider.issue_token("alice")
    for _ in range(3 if IS_CONTROL else 4):
        record = open_tab(testbed, token, "film").poll_record(
            lambda each: each["state"] == "active", 30
        )
        require_condition(record["state"] == "active", f"a tab's state is {record['state']}")

    page = open_tab(testbed, token, "unpublished")
    page.call_function("playWithHls", {"maxMaxBufferLength": 12})
    time.sleep(PLAYBACK_S)
    status, body = send_request(
        f"{testbed.cluster.account.url}/v1/credentials", "POST", headers={"Sowatch-Login": token}
    )
    return (
        status == 200,
        f"a new device gets status {status}{'' if status == 200 else f' {body!r}'};"
        f" the page: {describe_record(page.read_record())}",
    )


run_test(check_peer_ids, seconds=170, cores=1)
