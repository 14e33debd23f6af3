"""entry-suffix: a player that loads `url` gets the playlist that is at `url`.

A title is published from /1/index.m3u8. That master playlist names the video 0/index.m3u8 and the
audio 1/index.m3u8. The page selects the title's file with the longest path that ends `url`, which
is the audio playlist, so the film plays without a picture.

With --control, the title's directory is named 7.
"""

from harness.builds import PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.script import IS_CONTROL, VARIANT, run_test
from web_testbed import HLS_OUTPUT, WebTestbed, describe_record, encode_title

MASTER_PLAYLIST = """#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="main",DEFAULT=YES,URI="1/index.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=400000,CODECS="avc1.42c00c,mp4a.40.2",AUDIO="audio"
0/index.m3u8
"""


def check_entry() -> tuple[bool, str]:
    name = "7" if IS_CONTROL else "1"
    encode_title(f"{name}/0", 20, kilobits=300)
    audio_output = f"-vn {HLS_OUTPUT} {{directory}}/index.m3u8"
    directory = encode_title(f"{name}/1", 20, output=audio_output).parent
    (directory / "index.m3u8").write_text(MASTER_PLAYLIST)
    testbed = WebTestbed(WEB_BUNDLE_PATH, PLAYER_MODULES, server_count=0)
    url = testbed.publish_url(name)
    page = testbed.open_page()
    page.create_sowatch(name, url=url)
    page.poll_record(lambda record: record["state"] == "active", 30)
    page.evaluate_script("playWithShaka()" if VARIANT == "shaka" else "playWithHls({})")
    record = page.poll_record(lambda each: each["seconds"] >= 3 or each["fatalErrors"], 30)
    width = page.evaluate_script("video.videoWidth")
    return width > 0, f"the picture is {width} pixels wide; {describe_record(record)}"


run_test(check_entry, seconds=45, cores=1, variants=["shaka"])
