"""viewer-7: a reader that waits for every piece gets more slots on a path with a long round trip.

The title has 6 Mbit/s and pieces of 250 kB. The path has a round trip of 400 ms, no loss and no
rate limit, so each slot adds throughput: three viewers share it, and together get three times the
rate. Each must get at least the bitrate. With --control the round trip is 100 ms.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness.links import delay_packets
from harness.player import request_range
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import publish_title, start_cluster

BITRATE_MBIT = 6
PIECE_BYTES = 250_000
ROUND_TRIP_S = 0.1 if IS_CONTROL else 0.4
WARM_UP_BYTES = 5_000_000
MEASURED_BYTES = 15_000_000


def measure_rate_mbit(viewer, content):
    with contextlib.closing(request_range(viewer, 0)) as connection:
        response = connection.getresponse()
        received = response.read(WARM_UP_BYTES)
        start_time = time.monotonic()
        received += response.read(MEASURED_BYTES)
    if received != content[: WARM_UP_BYTES + MEASURED_BYTES]:
        raise SetupError(f"the response of {viewer.name} differs from the published file")
    return round(MEASURED_BYTES * 8 / (time.monotonic() - start_time) / 1e6, 2)


def check_reader_rate():
    cluster = start_cluster()
    content = publish_title(
        cluster, "film", 40_000_000, f"--bitrate {BITRATE_MBIT} --piece-bytes {PIECE_BYTES}"
    )
    delay_packets("127.0.1.1", ROUND_TRIP_S)
    viewers = [
        cluster.start_viewer(
            "film", "--local-address", "127.0.1.1", "--slots", "0", name=f"viewer-{index}"
        )
        for index in range(3)
    ]
    with ThreadPoolExecutor(len(viewers)) as executor:
        rates_mbit = list(executor.map(lambda viewer: measure_rate_mbit(viewer, content), viewers))
    return (
        min(rates_mbit) >= BITRATE_MBIT,
        f"the viewers got {rates_mbit} Mbit/s; expected at least the bitrate of {BITRATE_MBIT} "
        "Mbit/s each",
    )


run_test(check_reader_rate, seconds=60)
