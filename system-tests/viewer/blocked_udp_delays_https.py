"""late-https: a playing viewer turns to HTTPS after about 1 s without a UDP reply.

Four SDK viewers play, and their network then blocks UDP. The transport waits for four unanswered
datagrams, but a sparse session sends two and then one every 10 s.

With --control, UDP is blocked before the viewers start.
"""

import time

from harness.drivers import ViewerHost, find_events
from harness.network import add_local_addresses, set_firewall
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, read_clock
from topology import publish_title, start_cluster

VIEWER_COUNT = 4
MAX_DELAY_S = 5
BLOCKING_RULE = "ip saddr 10.0.0.0/8 meta l4proto udp drop"


def measure_delay(viewer: str, since: float) -> float:
    """Returns the time from the viewer's first exchange after `since` to the next reply."""
    sent = poll_until(lambda: find_events("exchange", viewer, since), 60, 0.2)
    replies = poll_until(lambda: find_events("reply", viewer, sent[0]["time"]), 90, 0.2)
    return round((replies[0]["time"] if replies else read_clock()) - sent[0]["time"], 1)


def check_fallback() -> tuple[bool, str]:
    add_local_addresses("10.0.0.254/8")
    cluster = start_cluster()
    publish_title(cluster, "film", 20_000_000, "--piece-bytes 131072 --duration 600")
    if IS_CONTROL:
        set_firewall(BLOCKING_RULE)
    host = ViewerHost(cluster)
    viewers = [f"viewer-{number}" for number in range(1, VIEWER_COUNT + 1)]
    for number, viewer in enumerate(viewers, 1):
        host.start_viewer(viewer, "film", address=f"10.0.0.{number}")
        host.send_command("play", viewer)
    time.sleep(20)
    set_firewall(BLOCKING_RULE)
    since = 0 if IS_CONTROL else read_clock()
    delays_s = [measure_delay(viewer, since) for viewer in viewers]
    return max(delays_s) <= MAX_DELAY_S, f"the first replies over HTTPS came after {delays_s} s"


run_test(check_fallback, seconds=100, cores=1)
