"""Joins a home's router and host by two TAP devices, and delays their frames. It needs no netem.

Usage: delay_line.py ISP_PREFIX SAME_ISP_DELAY_MS OTHER_DELAY_MS
It creates `lan` and `eth0`, prints "ready", and runs until its standard input ends.
"""

import fcntl
import heapq
import ipaddress
import itertools
import os
import select
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TAP, IFF_NO_PI = 0x0002, 0x1000
SOURCE_ADDRESS_OFFSET, DESTINATION_ADDRESS_OFFSET = 26, 30
MAX_FRAME_BYTES = 2048


def open_tap(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP | IFF_NO_PI))
    return descriptor


def relay_frames(isp_prefix: bytes, same_isp_delay_s: float, other_delay_s: float) -> None:
    """A frame's delay depends on whether the remote address starts with `isp_prefix`."""
    router, host = open_tap("lan"), open_tap("eth0")
    routes = {router: (host, SOURCE_ADDRESS_OFFSET), host: (router, DESTINATION_ADDRESS_OFFSET)}
    queue: list[tuple[float, int, int, bytes]] = []
    indexes = itertools.count()
    print("ready", flush=True)
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        for descriptor in select.select([router, host, sys.stdin.fileno()], [], [], timeout_s)[0]:
            if descriptor not in routes:
                return
            output, offset = routes[descriptor]
            frame = os.read(descriptor, MAX_FRAME_BYTES)
            delay_s = same_isp_delay_s if frame.startswith(isp_prefix, offset) else other_delay_s
            heapq.heappush(queue, (time.monotonic() + delay_s, next(indexes), output, frame))
        while queue and queue[0][0] <= time.monotonic():
            _, _, output, frame = heapq.heappop(queue)
            try:
                os.write(output, frame)
            except OSError:
                pass  # The device is not up yet, so it drops the frame.


if __name__ == "__main__":
    network = ipaddress.IPv4Network(sys.argv[1])
    relay_frames(
        network.network_address.packed[: network.prefixlen // 8],
        float(sys.argv[2]) / 1000,
        float(sys.argv[3]) / 1000,
    )
