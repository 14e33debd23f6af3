"""gateway-udp-ready: an idle web gateway is ready only while trackers answer its datagrams.

A firewall drops them, and leaves the admin API reachable. With --control, it drops nothing, and
the gateway must stay ready.
"""

from harness.cluster import Cluster
from harness.http_client import fetch_metrics
from harness.network import set_firewall
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until


OBSERVATION_S = 35


def check_gateway() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    cluster.start_trackers(1)
    gateway = cluster.add_web_gateway(1)
    gateway.start_process()
    gateway.wait_until_ready()

    if not IS_CONTROL:
        set_firewall(f"ip daddr {cluster.trackers[1].address} meta l4proto udp drop")
    has_failed = bool(poll_until(lambda: not gateway.is_ready(), OBSERVATION_S, 1))
    metrics = fetch_metrics(f"http://{gateway.config['health_address']}/metrics")
    is_reachable = metrics["sowatch_web_gateway_trackers_reachable"] == 1
    set_firewall()
    has_recovered = bool(poll_until(gateway.is_ready, OBSERVATION_S, 1))
    return (
        has_failed != IS_CONTROL and is_reachable == IS_CONTROL and has_recovered,
        f"/readyz failed: {has_failed}; trackers_reachable: {is_reachable};"
        f" ready afterwards: {has_recovered}",
    )


run_test(check_gateway, seconds=45, cores=1)
