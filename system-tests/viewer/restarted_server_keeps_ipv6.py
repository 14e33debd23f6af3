"""announced-family: a dual-stack server stays in IPv6 descriptors after a restart without trackers.

Two dual-stack servers hold a title, and the account service reaches them only over IPv4. The only
tracker dies, and the first server restarts on the same addresses. With --control, it keeps running.
"""

from pathlib import Path

from harness.cluster import Cluster
from harness.network import set_firewall
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, require_condition, wait_until

IPV6_ADDRESS = "2001:db8::1"
OBSERVATION_SECONDS = 40


def check_descriptors() -> tuple[bool, str]:
    run_command(f"ip address add {IPV6_ADDRESS}/128 dev lo nodad")
    set_firewall(f"ip6 daddr {IPV6_ADDRESS} meta l4proto tcp drop")
    cluster = Cluster(shard_count=1)
    cluster.start_trackers(1)
    for server_id, port in ((1, 7510), (2, 7520)):
        cluster.start_server(
            server_id,
            content_directory="content",
            listen_address=f"[::]:{port}",
            alternate_address=f"[{IPV6_ADDRESS}]:{port}",
        )
    account = cluster.start_account_service()
    cluster.publish_title("film", 1_000_000, "--bitrate", 4)
    account.wait_for_descriptor("film", 2)
    wait_until(lambda: list(Path().rglob(".servers-1.gz")), "the stored recipients", 120)

    def fetch_endpoints() -> list[str]:
        _, descriptor = account.fetch_descriptor("film", family="ipv6")
        return sorted(server["endpoint"] for server in descriptor["servers"])

    expected = fetch_endpoints()
    require_condition(str(expected).count("2001:db8") == 2, f"the IPv6 servers are {expected}")
    cluster.destroy_trackers()
    if not IS_CONTROL:
        cluster.servers[1].stop_process()
        cluster.servers[1].start_process()
        wait_until(cluster.servers[1].is_alive, "the restarted server", 120)
    has_changed = poll_until(lambda: fetch_endpoints() != expected, OBSERVATION_SECONDS, 0.5)
    return not has_changed, f"the IPv6 servers were {expected}, and are {fetch_endpoints()}"


run_test(check_descriptors, seconds=110, cores=1)
