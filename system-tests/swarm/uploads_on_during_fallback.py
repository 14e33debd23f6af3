"""swarm-2: a viewer whose uploads resume on a fallback shard returns to its home shard.

30 peers hold the title, so its retention value is low. 12 more viewers play it with uploads off.
Two of three trackers are killed, each viewer turns uploads on once it has moved to a fallback
shard, and the trackers are restarted. From 35 s after they are ready, every viewer must get an
acknowledgement from its home shard within 25 s. With --control, uploads are turned on after the
trackers have returned.
"""

import time

from harness.drivers import ViewerHost, find_events
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, read_clock, wait_until
from topology import publish_title, start_cluster

HOLDER_COUNT = 30
VIEWERS = [f"viewer{index}" for index in range(1, 13)]
OUTAGE_SECONDS = 60


def check_return_to_home_shard():
    cluster = start_cluster(tracker_count=3, shard_count=6)
    publish_title(cluster, "film", 640, bitrate_mbit=0.04, piece_bytes=10_000)
    host = ViewerHost(cluster)
    for index in range(1, HOLDER_COUNT + 1):
        host.start_viewer(f"holder{index}", "film", address=f"10.77.11.{index}")
        host.send_command("play", f"holder{index}", speed=0, count=320)
    wait_until(lambda: len(find_events("read_end")) == HOLDER_COUNT, "complete holders", 120)
    home_shard = find_events("reply", "holder1", refusal=None)[0]["shard"]
    for index, viewer in enumerate(VIEWERS, 1):
        host.start_viewer(viewer, "film", address=f"10.77.10.{index}")
        host.send_command("play", viewer)
    wait_until(
        lambda: all(
            any("RetentionValue[" in reply["text"] for reply in find_events("reply", viewer))
            for viewer in VIEWERS
        ),
        "retention values",
        140,
    )
    for viewer in VIEWERS:
        host.send_command("uploads", viewer, enabled=False)
    time.sleep(10)

    log_message("killing trackers 2 and 3")
    outage_start = read_clock()
    for tracker in (cluster.trackers[2], cluster.trackers[3]):
        tracker.stop_process()
    disabled_viewers = set(VIEWERS)
    while read_clock() < outage_start + OUTAGE_SECONDS:
        time.sleep(1)
        for exchange in [] if IS_CONTROL else find_events("exchange", since=outage_start):
            if exchange["viewer"] in disabled_viewers and exchange["shard"] != home_shard:
                disabled_viewers.remove(exchange["viewer"])
                host.send_command("uploads", exchange["viewer"], enabled=True)
    for tracker in (cluster.trackers[2], cluster.trackers[3]):
        tracker.start_process()
    wait_until(
        lambda: all(tracker.is_ready() for tracker in cluster.trackers.values()), "ready trackers"
    )
    log_message("every tracker is ready")
    time.sleep(35)
    for viewer in disabled_viewers:
        host.send_command("uploads", viewer, enabled=True)
    since = read_clock()
    time.sleep(25)

    failed_count = 0
    for viewer in VIEWERS:
        acknowledgement_count = len(
            find_events("reply", viewer, since, shard=home_shard, refusal=None)
        )
        transfers = find_events("transfer", viewer, since, outcome="VERIFIED")
        last_exchange = find_events("exchange", viewer)[-1]
        failed_count += acknowledgement_count == 0
        print(
            f"{viewer}: last exchange at {last_exchange['time']:.0f} s with shard "
            f"{last_exchange['shard']},",
            f"{acknowledgement_count} acknowledgements from home shard {home_shard},",
            f"{sum(transfer['is_direct'] for transfer in transfers)} of {len(transfers)} pieces by "
            "the direct path",
        )
    return failed_count == 0, (
        f"{failed_count} of {len(VIEWERS)} viewers had not returned to their home shard 60 s after "
        "the trackers were ready; expected 0"
    )


run_test(check_return_to_home_shard, seconds=240)
