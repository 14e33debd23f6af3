"""field-2: an IPv6-only viewer must play from a dual-stack cluster that follows docs/deployment.md.

The account service's host name has an A and an AAAA record, as that page instructs. With --control
it has only the AAAA record.
"""

import subprocess

from harness.content import write_random_file
from harness.network import Host, set_host_records
from harness.processes import run_command
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, wait_until
from topology import publish_path, start_public_account_service, start_tracker


IPV4_ADDRESS = "192.0.2.1"
IPV6_ADDRESS = "2001:db8::1"
HOST_NAME = "account.test"


def check_ipv6_only_viewer():
    host = Host("home")
    run_command(f"ip address add {IPV4_ADDRESS}/32 dev lo")
    run_command(f"ip address add {IPV6_ADDRESS}/64 dev home nodad")
    host.run_command("ip address add 2001:db8::99/64 dev eth0 nodad")
    set_host_records({HOST_NAME: [IPV6_ADDRESS] if IS_CONTROL else [IPV6_ADDRESS, IPV4_ADDRESS]})
    cluster = start_tracker(
        datagram_address="[::]:7400",
        public_address=f"{IPV4_ADDRESS}:7400",
        alternate_address=f"[{IPV6_ADDRESS}]:7400",
    )
    cluster.start_server(1, listen_address="[::]:7410", alternate_address=f"[{IPV6_ADDRESS}]:7410")
    cluster.start_account_service()
    content = write_random_file("film.bin", 5_000_000)
    publish_path(cluster, "film.bin", "--bitrate", 5)

    start_public_account_service(cluster, HOST_NAME, "[::]:7443")
    account_url = f"https://{HOST_NAME}:7443"
    curl_command = [
        *host.prefix,
        "curl",
        "--silent",
        "--fail",
        "--noproxy",
        "*",
        "--max-time",
        "60",
        "--cacert",
        "account.pem",
    ]
    wait_until(
        lambda: subprocess.run(
            [*curl_command, f"{account_url}/healthz"], capture_output=True
        ).returncode
        == 0,
        "response from the account service to curl on the viewer's host",
    )
    log_message(f"curl on the IPv6-only host reaches {account_url}")

    played_count = 0
    for _ in range(3):
        viewer = cluster.start_viewer(
            "film.bin", "--account", account_url, "--trust-file", "account.pem", prefix=host.prefix
        )
        if viewer.url is None:
            log_message(f"watch exited: {viewer.read_log()}")
        else:
            played_count += (
                subprocess.run([*curl_command, viewer.url], capture_output=True).stdout == content
            )
        viewer.stop_process()
    return played_count == 3, f"{played_count} of 3 IPv6-only viewers played the title"


run_test(check_ipv6_only_viewer, seconds=35)
