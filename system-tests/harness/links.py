"""Rate limits and delays on the loopback device of the test's namespace."""

import collections
import fcntl
import os
import select
import struct
import threading
import time
from pathlib import Path

from harness.processes import run_command

TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x0001, 0x1000


def limit_packet_size(segment_count: int = 1) -> None:
    """Gives loopback an Ethernet MTU. Queues then see at most `segment_count` packets as one."""
    run_command(f"ip link set lo mtu 1500 gso_max_segs {segment_count}")


def limit_rate(
    class_id: int,
    selector: str,
    rate_mbit: float,
    queue_bytes: int = 96_000,
    burst_bytes: int | None = None,
) -> None:
    """Limits the packets that match the u32 `selector`, such as `ip dst 127.0.1.1`.

    A later call for the same `class_id` changes only the rate.
    """
    if "htb" not in run_command("tc qdisc show dev lo"):
        if " mtu 1500 " not in run_command("ip link show lo"):
            limit_packet_size()
        run_command("tc qdisc add dev lo root handle 1: htb")
    is_new_class = f" 1:{class_id} " not in run_command("tc class show dev lo")
    rate = f"rate {int(rate_mbit * 1000)}kbit quantum 1500"
    burst = f"burst {burst_bytes}" if burst_bytes else ""
    run_command(f"tc class replace dev lo parent 1: classid 1:{class_id} htb {rate} {burst}")
    if is_new_class:
        run_command(f"tc qdisc add dev lo parent 1:{class_id} bfifo limit {queue_bytes}")
        run_command(
            f"tc filter add dev lo parent 1: protocol ip prio {class_id} u32 match {selector} "
            f"flowid 1:{class_id}"
        )


def remove_rate_limits() -> None:
    run_command("tc qdisc del dev lo root")


def delay_packets(address: str, delay_s: float) -> None:
    """Delays each packet to `address` in a TUN device, which needs no netem in the kernel."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN | IFF_NO_PI))
    limit_packet_size()
    run_command("ip link set delay up txqueuelen 10000")
    settings = {
        "delay/route_localnet": 1,
        "delay/accept_local": 1,
        "delay/rp_filter": 0,
        "all/rp_filter": 0,
    }
    for key, value in settings.items():  # These belong to the network namespace.
        Path(f"/proc/sys/net/ipv4/conf/{key}").write_text(str(value))
    run_command("tc qdisc add dev lo clsact")
    run_command(
        f"tc filter add dev lo ingress protocol ip u32 match ip dst {address} action mirred egress "
        "redirect dev delay"
    )

    def relay_packets() -> None:
        packets: collections.deque[tuple[float, bytes]] = collections.deque()
        while True:
            timeout_s = max(0, packets[0][0] - time.monotonic()) if packets else None
            if select.select([descriptor], [], [], timeout_s)[0]:
                packets.append((time.monotonic() + delay_s, os.read(descriptor, 65536)))
            while packets and packets[0][0] <= time.monotonic():
                os.write(descriptor, packets.popleft()[1])

    threading.Thread(target=relay_packets, daemon=True).start()
