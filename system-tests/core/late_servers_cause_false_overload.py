"""server-delay-overload: a delay on the servers' path does not make nearly idle trackers pace
viewers or refuse joins, which docs/architecture.md reserves for 90% of a tracker's capacity.

3,000 viewers of `sowatch lab run` send each of three trackers about 250 exchanges a second. For 90
s, only the servers' datagrams then take 400 ms longer for 5 s in every 10 s, as on a data center's
congested uplink. Nothing is lost, and no viewer's path changes. With --control there is no delay.
"""

import itertools
import threading
import time

from harness.links import delay_packets
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition
from background_load import JoinProbe, start_background_load
from topology import start_cluster

DELAY_SECONDS = 0.4
PHASE_SECONDS = 5
# After the IP and UDP headers: a datagram to a tracker, and a token with the role of a server.
SERVER_DATAGRAMS = (
    "127.0.10.0/24 match ip protocol 17 0xff match u16 0x0201 0xffff at 28 match u8 1 0xff at 44"
)


def toggle_delay() -> None:
    commands = [
        "tc filter del dev lo ingress",
        f"tc filter add dev lo ingress protocol ip u32 match ip dst {SERVER_DATAGRAMS} "
        "action mirred egress redirect dev delay",
    ]
    for command in itertools.cycle(commands):
        time.sleep(PHASE_SECONDS)
        run_command(command)


def check_joins() -> tuple[bool, str]:
    cluster = start_cluster()
    start_background_load(cluster, 3000)
    probe = JoinProbe(cluster)
    is_idle = any(probe.measure_joins("baseline", 15) == (0, 0) for _ in range(5))
    require_condition(is_idle, "viewers are paced before the trigger, so the machine is too busy")
    if not IS_CONTROL:
        delay_packets(SERVER_DATAGRAMS, DELAY_SECONDS)
        threading.Thread(target=toggle_delay, daemon=True).start()
    results = [probe.measure_joins(f"from {start_s} s", 15) for start_s in range(0, 90, 15)]
    refused_share = sum(share for share, _ in results) / len(results)
    paces_ms = [pace_ms for _, pace_ms in results]
    cluster.print_status()
    figure = f"{refused_share:.0%} of the joins got no list; highest pace_ms by 15 s: {paces_ms}"
    return refused_share <= 0.05 and not any(paces_ms), figure


run_test(check_joins, seconds=190, cores=2)
