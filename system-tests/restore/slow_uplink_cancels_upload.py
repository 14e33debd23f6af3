"""probe-cancels-upload: an upload that fills the operator's uplink must not be cancelled.

The uplink has RATE_MBIT and a queue of QUEUE_SECONDS, as DSL and mobile links do. Over TLS, the
operator pushes a map that takes about half a minute to upload. The push must succeed.

With --control, the queue holds a tenth of a second.
"""

from pathlib import Path

from harness.cluster import Cluster
from harness.links import delay_packets
from harness.maps import create_cost_map, create_network_map, write_json
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.waiting import read_clock

RATE_MBIT = 1
QUEUE_SECONDS = 0.1 if IS_CONTROL else 5
PID_COUNT = 750


def check_push() -> tuple[bool, str]:
    # Like CUBIC, Reno fills the queue. The setting belongs to the network namespace.
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")
    cluster = Cluster(uses_tls=True, shard_count=1, serving_thread_count=1)
    tracker = cluster.start_trackers(1)[0]
    prefixes = {f"p:{i}": [f"10.{i // 256}.{i % 256}.0/24"] for i in range(PID_COUNT)}
    network_file = write_json("network.json", create_network_map(prefixes))
    costs = create_cost_map(prefixes, lambda a, b: 1 if a == b else 10 + len(a + b))
    cost_file = write_json("costs.json", costs)
    queue_bytes = int(QUEUE_SECONDS * RATE_MBIT * 125_000)
    # The kernel limits a socket's packets in its own host's queue, but not in one behind it.
    delay_packets(tracker.address, 0)
    run_command(
        f"tc qdisc add dev delay root tbf rate {RATE_MBIT}mbit burst 6k limit {queue_bytes}"
    )
    start_time = read_clock()
    result = cluster.run_sowatch("map", "push", network_file, cost_file, check=False, timeout_s=200)
    return (
        result.returncode == 0,
        f"the push of {cost_file.stat().st_size} bytes exits with {result.returncode} after"
        f" {read_clock() - start_time:.0f} s: {result.stderr[-200:]!r}",
    )


run_test(check_push, seconds=60, cores=1)
