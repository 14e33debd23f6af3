"""A title with two variants, and a player that stays with one until a test changes it."""

from harness.waiting import require_condition
from web_testbed import Page, WebTestbed, encode_title

MASTER_PLAYLIST = """#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=200000
low/index.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=300000
high/index.m3u8
"""


def wait_for_state(page: Page, state: str) -> None:
    record = page.poll_record(lambda each: each["state"] == state, 60)
    require_condition(record["state"] == state, f"the state is {record['state']}, not {state}")


def publish_variants(testbed: WebTestbed) -> str:
    """Publishes the title `film` to the servers, and returns its URL on the CDN."""
    encode_title("film/low", 300, kilobits=200)
    directory = encode_title("film/high", 300, kilobits=300).parent
    (directory / "master.m3u8").write_text(MASTER_PLAYLIST)
    testbed.publish_directory("film", "--piece-bytes", 131_072)
    return f"{testbed.cdn.url}/film/master.m3u8"


def play_low_variant(testbed: WebTestbed, url: str) -> Page:
    page = testbed.open_page()
    page.create_sowatch("film", url=url)
    wait_for_state(page, "active")
    page.evaluate_script(
        "playWithHls({startLevel: 0, maxMaxBufferLength: 12});"
        " void hls.on(Hls.Events.MANIFEST_PARSED, () => (hls.loadLevel = 0))"
    )
    page.wait_for_position(2)
    return page
