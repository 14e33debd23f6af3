"""viewer-2: an open HLS or DASH response keeps flowing when the downlink slows down.

The title is on-demand DASH: one file of 2 Mbit/s, which a player reads in one response. After 120
MB the downlink falls from 10 to 4 Mbit/s, still twice the bitrate. The response must never be
silent for more than 15 s; a piece takes 4 s. With --control the title is the same content as a
plain file, which the gateway does not pace.
"""

import time
from pathlib import Path

from harness.content import write_random_file
from harness.links import limit_rate
from harness.player import request_range
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import start_cluster

BYTE_COUNT = 200_000_000
FAST_BYTE_COUNT = 120_000_000
SLOW_DURATION_S = 70
MAX_SILENCE_S = 15
MPD = """<?xml version="1.0"?>
<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT800S"
     minBufferTime="PT2S" profiles="urn:mpeg:dash:profile:isoff-on-demand:2011">
  <Period><AdaptationSet mimeType="video/mp4">
    <Representation id="1" bandwidth="2000000"><BaseURL>video.mp4</BaseURL></Representation>
  </AdaptationSet></Period>
</MPD>
"""


def check_response_silence():
    cluster = start_cluster()
    content = write_random_file("film/video.mp4", BYTE_COUNT, "film")
    Path("film/film.mpd").write_text(MPD)
    arguments = "film/video.mp4 --name film --bitrate 2" if IS_CONTROL else "film"
    cluster.run_sowatch("publish", *arguments.split())
    cluster.account.wait_for_descriptor("film", 1)
    limit_rate(1, "ip dst 127.0.1.1", 10)
    viewer = cluster.start_viewer(
        "film", "--local-address", "127.0.1.1", "--slots", "0", name="viewer"
    )
    response = request_range(
        viewer, 0, None, None if IS_CONTROL else "video.mp4", 150
    ).getresponse()
    if response.read(FAST_BYTE_COUNT) != content[:FAST_BYTE_COUNT]:
        raise SetupError("the first bytes differ from the published file")
    limit_rate(1, "ip dst 127.0.1.1", 4)
    start_time = time.monotonic()
    position, max_silence_s = FAST_BYTE_COUNT, 0
    while (read_time := time.monotonic()) < start_time + SLOW_DURATION_S:
        chunk = response.read1(1 << 20)
        if not chunk or not content.startswith(chunk, position):
            return False, f"the response ends or differs at byte {position}"
        silence_s = time.monotonic() - read_time
        if silence_s > MAX_SILENCE_S:
            cached_count = len(list(Path("viewer/cache").glob("*/[0-9]*")))
            print(
                f"{read_time - start_time:.0f} s after the change: no byte for {silence_s:.1f} s",
                f"in piece {position // 2_000_000}; the cache then had pieces 0 to "
                f"{cached_count - 1}",
            )
        max_silence_s = max(max_silence_s, silence_s)
        position += len(chunk)
    return (
        max_silence_s <= MAX_SILENCE_S,
        f"longest silence of the response: {max_silence_s:.1f} s; expected at most {MAX_SILENCE_S} "
        "s",
    )


run_test(check_response_silence, seconds=190, cores=0.5)
