"""slow-first-token: a page plays for a valid user whose first login token takes 6 s.

The page's `getToken` takes 6 s for each call, as on a slow link. The package waits 5 s and then
sends the previous token, but at the start there is none, and it discards the late result. The
account service answers 401, and the player gets a fatal error. The SDK waits for its first token.

With --control, each call takes 3 s.
"""

import json

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.identity_provider import IdentityProvider
from harness.script import IS_CONTROL, run_test
from web_testbed import WebTestbed, describe_record, encode_title


def check_first_token() -> tuple[bool, str]:
    encode_title("film", 20, kilobits=300)
    provider = IdentityProvider()
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES, server_count=0, login=provider.login)
    testbed.cluster.run_sowatch("publish", f"{testbed.cdn.url}/film/index.m3u8", "--name", "film")
    options = json.dumps({"accountUrl": testbed.cluster.account.url, "title": "film"})
    delay_ms, token = 3_000 if IS_CONTROL else 6_000, provider.issue_token("alice")
    callback = f"() => new Promise((resolve) => setTimeout(resolve, {delay_ms}, '{token}'))"
    page = testbed.open_page()
    page.evaluate_script(f"createSowatch({{...{options}, getToken: {callback}}}); playWithHls()")
    record = page.poll_record(lambda each: each["seconds"] >= 3 or each["fatalErrors"], 60)
    return record["seconds"] >= 3, describe_record(record)


run_test(check_first_token, seconds=50, cores=1)
