"""core-3: random loss on viewers' paths does not make nearly idle trackers refuse joins.

3,000 viewers of `sowatch lab run` send each of three trackers about 250 exchanges a second. For 90
s, 40% of their datagrams to the trackers are then dropped at random, whatever the rate.
docs/architecture.md says that the estimate of a packet limit "is dropped if the loss continues at a
lower rate". New viewers on a path without loss must therefore get lists in the last 60 s.

The environment variable LOSS_PERCENT overrides the loss. With --control it is 0.
"""

import os

from harness.network import set_firewall
from harness.script import IS_CONTROL, run_test
from harness.tracker import DATAGRAM_PORT
from background_load import PROBE_ADDRESS, JoinProbe, start_background_load
from topology import start_cluster


def check_joins():
    loss_percent = 0 if IS_CONTROL else int(os.environ.get("LOSS_PERCENT", 40))
    cluster = start_cluster()
    start_background_load(cluster, 3000)
    probe = JoinProbe(cluster)
    probe.require_baseline()
    if loss_percent:
        ports = f"{DATAGRAM_PORT}-{DATAGRAM_PORT + 7}"
        set_firewall(
            f"ip saddr != {PROBE_ADDRESS} udp dport {ports} numgen random mod 100 < {loss_percent} "
            "drop"
        )
    probe.measure_joins("loss, first 30 s", 30)
    refused_share, pace_ms = probe.measure_joins("loss, next 60 s", 60)
    return refused_share <= 0.05, (
        f"{refused_share:.0%} of joins on a path without loss got no list after 30 s of "
        f"{loss_percent}% loss on other paths; highest pace_ms {pace_ms}"
    )


run_test(check_joins, seconds=190, cores=2)
