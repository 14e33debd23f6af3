"""refused-foreign-source: an instance whose title is refused leaves other URLs to the player.

A page attaches an instance with `url` to its player, and the title is withdrawn. The page then
plays a trailer from another host in the same player. The instance has no manifest, so it claims
every URL, and fails the trailer's requests with its own 410.

With --control, the title is not withdrawn.
"""

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import require_condition
from web_testbed import CDN_DIRECTORY, FileServer, WebTestbed, describe_record, encode_title


def check_other_source() -> tuple[bool, str]:
    encode_title("film", 20, kilobits=300)
    encode_title("trailer", 20, kilobits=300, seed=2)
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES, server_count=0)
    trailer_url = f"{FileServer(CDN_DIRECTORY, '127.0.40.2').url}/trailer/index.m3u8"
    url = testbed.publish_url("film")
    if not IS_CONTROL:
        testbed.cluster.run_sowatch("policy", "withdraw-title", "film")
    page = testbed.open_page()
    page.create_sowatch("film", url=url)
    is_shaka = VARIANT == "shaka"
    page.evaluate_script(
        "createShaka().then(() => sowatch.attachShaka(player, shaka))"
        if is_shaka
        else "createHls(); sowatch.attachHls(hls)"
    )
    expected_state = "active" if IS_CONTROL else "refused"
    record = page.poll_record(lambda each: each["state"] == expected_state, 30)
    require_condition(record["state"] == expected_state, f"the state is {record['state']}")

    page.evaluate_script(
        f"void player.load('{trailer_url}')"
        ".catch((error) => fatalErrors.push(describeShakaError(error)))"
        if is_shaka
        else f"hls.loadSource('{trailer_url}')"
    )
    record = page.poll_record(lambda each: each["seconds"] >= 3 or each["fatalErrors"], 30)
    return record["seconds"] >= 3, f"the trailer: {describe_record(record)}"


run_test(check_other_source, seconds=45, cores=1, variants=["shaka"])
