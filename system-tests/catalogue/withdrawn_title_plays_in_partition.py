"""catalogue-12: a withdrawn title keeps playing and spreading if its shard's trackers are cut off
from the control group.

Of five trackers, the two without a control replica lose their replication connections to the other
three. They keep the quorum of the title's shard. Viewers, the server and the account service still
reach every tracker. From 60 s after `withdraw-title`, no viewer may deliver the title, from its
cache or from a peer.
With --control, there is no partition.
"""

import json
import time

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.tracker import REPLICATION_PORT
from harness.waiting import SetupError, log_message
from topology import start_cluster

PIECE_BYTES = 100_000
PIECE_COUNT = 100
PIECE_DURATION_S = 3.2


def check_withdrawal_during_partition():
    cluster = start_cluster(tracker_count=5, shard_count=10)
    cluster.start_server(1)
    cluster.start_account_service()
    groups = json.loads(cluster.run_sowatch("status", "--json").stdout)["groups"]
    voter_ids = {group["id"]: set(group["voter_ids"]) for group in groups}
    isolated_ids = set(cluster.trackers) - voter_ids["control"]
    content = write_random_file("film.bin", PIECE_BYTES * PIECE_COUNT)
    for index in range(30):
        name = f"film-{index}"
        cluster.run_sowatch(
            "publish", "film.bin", "--name", name, "--piece-bytes", PIECE_BYTES, "--bitrate", 0.25
        )
        shard_id = cluster.call_api("GET", f"/v1/titles/{name}/explanation", address="127.0.0.1")[
            "shard_id"
        ]
        if isolated_ids <= voter_ids[f"shard-{shard_id}"]:
            break
    else:
        raise SetupError(f"no title is in a shard with the voters {isolated_ids}")

    # Two viewers cache the whole title. The third plays it from them, in real time.
    viewers = [
        cluster.start_viewer(name, "--local-address", f"127.0.1.{index}") for index in (1, 2)
    ]
    if any(viewer.read_file(timeout_s=100)[1] != content for viewer in viewers):
        raise SetupError("the title does not play before the withdrawal")
    viewers.append(cluster.start_viewer(name, "--local-address", "127.0.1.3"))

    def play_pieces(pieces):
        """Returns how many of pieces each viewer delivered."""
        delivered_counts = [0] * len(viewers)
        for piece in pieces:
            for index, viewer in enumerate(viewers):
                offset = piece * PIECE_BYTES
                _, body = viewer.read_range(offset, PIECE_BYTES, timeout_s=20)
                delivered_counts[index] += body == content[offset:][:PIECE_BYTES]
            time.sleep(PIECE_DURATION_S)
        return delivered_counts

    play_pieces(range(8))
    if not IS_CONTROL:
        cluster.partition_trackers(*cluster.get_trackers(isolated_ids), port=REPLICATION_PORT)
        log_message(
            f"trackers {isolated_ids} are cut off; shard {shard_id} has"
            f" {voter_ids[f'shard-{shard_id}']}"
        )
    play_pieces(range(8, 14))
    cluster.run_sowatch("policy", "withdraw-title", name, "--wait", 0)
    log_message(
        f"pieces that each viewer delivered in the first 64 s: {play_pieces(range(14, 34))}"
    )
    log_message(f"the account service answers {cluster.account.fetch_descriptor(name)[0]}")
    late_counts = play_pieces(range(34, 54))
    return (
        not any(late_counts),
        f"from 64 to 128 s after the withdrawal, the viewers delivered {late_counts} of 20 pieces",
    )


run_test(check_withdrawal_during_partition, seconds=310)
