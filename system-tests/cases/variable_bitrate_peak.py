"""A scene above the slot rate does not stall playback while other sources are idle.

The title's mean is 4 Mbit/s, with 30 s at 14 Mbit/s. Three peers each upload 9 Mbit/s, more than
their slot rate; the server and the viewer's downlink are unthrottled. The player buffers 5 s. The
control plays a title that no peer holds.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.links import limit_rate
from harness.player import play_title, read_body
from harness.script import run_test
from harness.waiting import wait_until
from topology import list_candidates, publish_title, start_cluster


def check_bitrate_peak():
    cluster = start_cluster()
    content = publish_title(cluster, "film", 40, 4)
    publish_title(cluster, "control", 40, 4)
    for host_number in (1, 2, 3):
        peer = cluster.start_viewer(
            "film",
            "--local-address",
            f"127.0.1.{host_number}",
            "--slots",
            "1",
            name=f"peer{host_number}",
        )
        read_body(peer, 0, len(content))
    for host_number in (1, 2, 3):
        limit_rate(host_number, f"ip src 127.0.1.{host_number}", 9)
    wait_until(
        lambda: len(list_candidates(cluster, "film", 39, "127.0.1.9")) == 4, "three listed peers"
    )
    viewers = [
        cluster.start_viewer(title, "--slots", "0", name=f"{title}-viewer")
        for title in ("control", "film")
    ]
    bitrates_mbit = [3] * 20 + [14] * 30
    with ThreadPoolExecutor() as executor:
        control, (_, stall_s) = executor.map(
            lambda viewer: play_title(viewer, 0, bitrates_mbit, 5), viewers
        )
    statistics = viewers[1].stop_with_statistics()
    print(f"control, server only: stall {control[1]} s")
    print({key: statistics[key] for key in ("late_piece_count", "peer_bytes", "server_bytes")})
    return stall_s <= 1, f"with peers: stall {stall_s} s; expected at most 1 s"


run_test(check_bitrate_peak, seconds=120)
