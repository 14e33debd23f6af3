"""Two trackers with slow disks carry a light load after the third has died.

Three trackers serve 5,000 viewers. Each fsync on two of them takes 500 ms longer, and then the
third is killed. From 15 s later, every 10 s must have 80% of the former rate of timely
acknowledgements, and 99% of the needs an answer or a time to return within 3 s. --control adds no
delay.
"""

from harness.script import IS_CONTROL, run_test
from sync_delay import preload_sync_delay, set_sync_delay
from topology import create_pinned_cluster, list_led_groups, start_pinned_lab

DELAY_SECOND, KILL_SECOND, CHECK_SECOND, END_SECOND, WINDOW_SECONDS = 15, 20, 35, 70, 10


def check_goodput():
    cluster, _ = create_pinned_cluster("512m")
    preload_sync_delay(cluster)
    cluster.found_cluster()
    lab = start_pinned_lab(
        cluster, f"warm_up: 45s\nduration: {END_SECOND}s\nviewers: {{count: 5000}}\n", heap="1200m"
    )
    survivors = [cluster.trackers[node_id] for node_id in (1, 2)]
    lab.wait_until_second(DELAY_SECOND)
    for tracker in survivors:
        set_sync_delay(tracker, 0 if IS_CONTROL else 500)
    lab.wait_until_second(KILL_SECOND)
    cluster.trackers[3].stop_process()
    lab.wait_until_second(END_SECOND)
    print("led groups:", [list_led_groups(tracker) for tracker in survivors])
    for tracker in survivors:
        set_sync_delay(tracker, 0)
    cluster.trackers[3].start_process()
    lab.wait_for_valid_report()
    for key in ("sent_exchanges", "timely_acknowledgements", "refused_exchanges", "paced_replies"):
        rates = [round(lab.get_rate(key, second, second + 5)) for second in range(0, END_SECOND, 5)]
        print(key, "a second, for each 5 s:", rates)
    windows = [
        (second, second + WINDOW_SECONDS)
        for second in range(CHECK_SECOND, END_SECOND - WINDOW_SECONDS - 3)
    ]
    normal_rate = lab.get_rate("timely_acknowledgements", 0, DELAY_SECOND)
    goodput = min(lab.get_rate("timely_acknowledgements", *each) for each in windows) / normal_rate
    unanswered_share = max(
        lab.get_rate("unanswered_needs", *each) / lab.get_rate("answer_needs", *each)
        for each in windows
    )
    return goodput >= 0.8 and unanswered_share <= 0.01, (
        f"in the worst {WINDOW_SECONDS} s, goodput was {goodput:.0%}, and {unanswered_share:.2%} of"
        " the needs were unanswered"
    )


run_test(check_goodput, seconds=150, cores=2)
