"""An open-loop join storm against one shard leader. Each JOIN is from a new viewer and is sent
once.
"""

import collections
import multiprocessing
import os
import socket
import time

from protocol.credentials import Credential, read_recipient_id
from protocol.grants import issue_access_pass
from protocol.messages import ZERO_STAMP
from clients import SO_RCVBUFFORCE

FIRST_STORM_VIEWER_ID = 2 << 60
WORKER_COUNT = 2
DRAIN_SECONDS = 4


def drain_socket(udp_socket, datagrams):
    try:
        while True:
            datagrams.append(udp_socket.recv(2048))
    except BlockingIOError:
        pass


def read_socket_drop_count(udp_socket):
    inode = str(os.fstat(udp_socket.fileno()).st_ino)
    with open("/proc/net/udp") as table:
        return next(int(row[-1]) for row in map(str.split, table) if row[9] == inode)


def classify_reply(reply):
    if "list" in reply:
        return "list" if reply["list"]["assignments"] else "malformed"
    return reply["refusal"]["reason"] if "refusal" in reply else "malformed"


def send_joins(
    active_key, addresses, first_peer_id, exchange, target, rate, duration, barrier, results
):
    credentials = [
        Credential(active_key, first_peer_id + index, False, addresses[index % len(addresses)])
        for index in range(int(rate * duration))
    ]
    title_id = exchange["demand"]["title_id"]
    requests = [
        credential.seal_exchange(
            {**exchange, "access_pass": issue_access_pass(active_key, credential.peer_id, title_id)}
        )
        for credential in credentials
    ]
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    udp_socket.setblocking(False)
    replies, sent_count = [], 0
    barrier.wait()
    started_at = time.monotonic()
    while sent_count < len(requests):
        due_count = min(
            len(requests), int((time.monotonic() - started_at) * rate), sent_count + 200
        )
        for request in requests[sent_count:due_count]:
            udp_socket.sendto(request, target)
        if due_count - sent_count < 200:
            time.sleep(0.001)
        sent_count = due_count
        drain_socket(udp_socket, replies)
    send_seconds = time.monotonic() - started_at
    while time.monotonic() < started_at + send_seconds + DRAIN_SECONDS:
        drain_socket(udp_socket, replies)
        time.sleep(0.005)
    counts = collections.Counter(
        classify_reply(credentials[read_recipient_id(reply) - first_peer_id].open_reply(reply))
        for reply in replies
    )
    counts.update(
        sent=sent_count,
        unanswered=sent_count - len(replies),
        client_drops=read_socket_drop_count(udp_socket),
        achieved_rate=int(sent_count / send_seconds),
    )
    results.put(dict(counts))


def run_join_storm(active_key, addresses, storm_index, shard_id, title_id, target, rate, duration):
    """Returns the counts of sent requests, of replies by outcome, and of replies that the client's
    socket dropped.
    """
    exchange = {
        "shard_id": shard_id,
        "incarnation": 1,
        "sequence": 1,
        "purpose": "JOIN",
        "echo": ZERO_STAMP,
        "routing_version": 0,
        "offer": None,
        "lease_ids": [],
        "demand": {
            "title_id": title_id,
            "first_piece": 0,
            "piece_count": 1,
            "slot_count": 1,
            "min_map_version": 0,
            "is_urgent": False,
            "is_fallback": True,
        },
    }
    context = multiprocessing.get_context("spawn")
    barrier, results = context.Barrier(WORKER_COUNT), context.Queue()
    workers = [
        context.Process(
            daemon=True,
            target=send_joins,
            args=(
                active_key,
                addresses,
                FIRST_STORM_VIEWER_ID + (storm_index * WORKER_COUNT + index << 32),
                exchange,
                tuple(target),
                rate / WORKER_COUNT,
                duration,
                barrier,
                results,
            ),
        )
        for index in range(WORKER_COUNT)
    ]
    for worker in workers:
        worker.start()
    totals = collections.Counter()
    for _ in workers:
        totals.update(results.get(timeout=300))
    for worker in workers:
        worker.join()
    return dict(totals)
