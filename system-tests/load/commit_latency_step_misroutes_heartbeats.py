"""late-reply: viewers get timely answers when commits slow to about 100 ms.

Three trackers serve 5,000 viewers, far below their capacity. For 40 s, each fsync on two trackers
takes SYNC_DELAY_MS (50) longer. No leader changes, no tracker paces, and no datagram is dropped. In
every 10 s, 99% of the needs must have an answer or a time to return within 3 s. --control adds no
delay.
"""

import os

from harness.script import IS_CONTROL, run_test
from sync_delay import preload_sync_delay, set_sync_delay
from topology import create_pinned_cluster, list_led_groups, start_pinned_lab

DELAY_START_SECOND, DELAY_END_SECOND, END_SECOND, WINDOW_SECONDS = 15, 55, 62, 10


def check_unanswered_share():
    delay_ms = 0 if IS_CONTROL else int(os.environ.get("SYNC_DELAY_MS", 50))
    cluster, _ = create_pinned_cluster("512m")
    preload_sync_delay(cluster)
    cluster.found_cluster()
    lab = start_pinned_lab(
        cluster, f"warm_up: 45s\nduration: {END_SECOND}s\nviewers: {{count: 5000}}\n", heap="1200m"
    )
    for second, current_delay_ms in ((DELAY_START_SECOND, delay_ms), (DELAY_END_SECOND, 0)):
        lab.wait_until_second(second)
        for node_id in (1, 2):
            set_sync_delay(cluster.trackers[node_id], current_delay_ms)
        print(
            "led groups:",
            {node_id: list_led_groups(cluster.trackers[node_id]) for node_id in cluster.trackers},
        )
    lab.wait_for_valid_report()
    shares = [
        lab.get_rate("unanswered_needs", second, second + WINDOW_SECONDS)
        / lab.get_rate("answer_needs", second, second + WINDOW_SECONDS)
        for second in range(DELAY_START_SECOND, DELAY_END_SECOND - WINDOW_SECONDS + 1)
    ]
    for key in ("sent_exchanges", "refused_exchanges", "paced_replies", "unanswered_needs"):
        print(
            key,
            "a second, for each 5 s:",
            [
                round(lab.get_rate(key, second, second + 5))
                for second in range(0, END_SECOND - 5, 5)
            ],
        )
    return (
        max(shares) <= 0.01,
        f"with {delay_ms} ms added to fsync, {max(shares):.2%} of the needs were unanswered in the "
        f"worst {WINDOW_SECONDS} s",
    )


run_test(check_unanswered_share, seconds=135, cores=2)
