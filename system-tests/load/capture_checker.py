"""Checks `silence` and `slots` in a packet capture, in real time and without the lab's checker."""

import collections
import multiprocessing
import signal
import socket
import struct
import sys

from harness.peers import read_cluster_key
from protocol.client import LEASE_SECONDS
from protocol.credentials import TO_CLIENT_PREFIX, TO_TRACKER_PREFIX, Credential, read_recipient_id
from protocol.grants import CELLS_PER_FRAME, decode_ticket

CAPTURE_FILE = "datagrams.capture"
CAPTURE_HEADER = struct.Struct("<dH")
SO_TIMESTAMP, SO_RCVBUFFORCE = 29, 33
ETH_P_IP = 0x0800
IP_AND_UDP_HEADER_BYTES = 28
Lease = collections.namedtuple("Lease", "expiry_time cells")


def capture_datagrams():
    """Writes each UDP packet on this namespace's loopback device, with the kernel's timestamp,
    until SIGTERM.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    with socket.socket(
        socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)
    ) as packets, open(CAPTURE_FILE, "wb") as output:
        packets.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        packets.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        packets.bind(("lo", ETH_P_IP))
        while True:
            packet, ancillary, _, _ = packets.recvmsg(1600, 64)
            if packet[9] == socket.IPPROTO_UDP:
                seconds, microseconds = struct.unpack("qq", ancillary[0][2])
                output.write(
                    CAPTURE_HEADER.pack(seconds + microseconds / 1e6, len(packet)) + packet
                )


def start_capture():
    capture = multiprocessing.get_context("fork").Process(target=capture_datagrams, daemon=True)
    capture.start()
    return capture


def read_messages():
    """Yields (time, peer_id, kind, message) in the order of the kernel's timestamps."""
    datagrams, credentials = [], {}
    with open(CAPTURE_FILE, "rb") as capture:
        while header := capture.read(CAPTURE_HEADER.size):
            timestamp, length = CAPTURE_HEADER.unpack(header)
            datagrams.append((timestamp, capture.read(length)[IP_AND_UDP_HEADER_BYTES:]))
    for timestamp, datagram in sorted(datagrams, key=lambda entry: entry[0]):
        if not datagram.startswith((TO_TRACKER_PREFIX, TO_CLIENT_PREFIX)):
            continue
        peer_id = read_recipient_id(datagram)
        if datagram.startswith(TO_TRACKER_PREFIX) and peer_id not in credentials:
            credentials[peer_id] = Credential.derive_from_request(read_cluster_key(), datagram)
        yield timestamp, peer_id, *credentials[peer_id].open_message(datagram)


def check_capture(get_slot_count):
    """Returns counters. get_slot_count(is_server) gives a source's slots."""
    result = collections.Counter(max_silence_seconds=0, silence=0, slots=0, uncovered_lists=0)
    last_offer_times, latest_exchanges = {}, {}
    leases_by_source, sources_by_link = collections.defaultdict(dict), collections.defaultdict(dict)

    def check_silence(timestamp, source_id, shard_id):
        seconds = timestamp - last_offer_times[source_id, shard_id]
        result["listings"] += 1
        result["silence"] += seconds >= 20
        result["max_silence_seconds"] = max(result["max_silence_seconds"], round(seconds, 2))

    for timestamp, peer_id, kind, message in read_messages():
        link = peer_id, message.get("shard_id")
        held = sources_by_link[link]
        if kind == "exchange":
            if message["offer"]:
                last_offer_times[link] = timestamp
            if message["purpose"] != "AUDIT" and (
                link not in latest_exchanges
                or message["sequence"] > latest_exchanges[link][1]["sequence"]
            ):
                latest_exchanges[link] = timestamp, message
                for lease_id in held.keys() - set(message["lease_ids"]):
                    leases_by_source[held.pop(lease_id)].pop((peer_id, lease_id), None)
        elif kind == "reply":
            for lease_id, _ in message.get("acknowledgement", {}).get("extensions", []):
                if lease_id in held:
                    check_silence(timestamp, held[lease_id], link[1])
            sent_time, exchange = latest_exchanges.get(link, (0, {"sequence": None}))
            for assignment in message.get("list", {}).get("assignments", []):
                check_silence(timestamp, assignment["source_id"], link[1])
                if exchange["sequence"] != message["sequence"]:
                    continue
                demand = exchange["demand"]
                result["uncovered_lists"] += (
                    assignment["end_piece"] < demand["first_piece"] + demand["piece_count"]
                )
                lease_id = decode_ticket(assignment["ticket"])["lease_id"]
                cells = {
                    (assignment["first_cell"] + index) % CELLS_PER_FRAME
                    for index in range(assignment["cell_count"])
                }
                leases = leases_by_source[assignment["source_id"]]
                leases[peer_id, lease_id] = Lease(sent_time + LEASE_SECONDS, cells)
                held[lease_id] = assignment["source_id"]
                result["leases"] += 1
                slot_count = get_slot_count(assignment["is_server"])
                if len(leases) >= slot_count:
                    usable = [lease for lease in leases.values() if lease.expiry_time > timestamp]
                    peak_count = max(sum(cell in lease.cells for lease in usable) for cell in cells)
                    result["saturating_leases"] += peak_count == slot_count
                    result["slots"] += peak_count > slot_count
    return dict(result)
