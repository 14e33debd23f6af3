"""pinned-split-merged: a title stays split for the hours of `title split` (docs/openapi.yaml).

A premiere is split over two of three shards for 24 hours. It gets 3,000 viewers, and one of its
shards 11,000 more on other titles, which use 72% of that tracker's `admission_limit`. The
premiere's viewers must still be on two shards. With --control, those titles have 3,600 viewers.
"""

import collections
import random
import socket
import time
from dataclasses import dataclass

from harness.cluster import Cluster
from harness.peers import create_client, get_home_shard
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, require_condition
from protocol.client import FIRST_VIEWER_ID, MAX_DATAGRAM_BYTES, Client, get_refusal_reason
from protocol.messages import ZERO_STAMP
from protocol.routing import rank_shards
from topology import register_title, wait_for_stable_leaders

SHARD_COUNT = 3
TITLE_COUNT = 120
PREMIERE_VIEWER_COUNT, OTHER_VIEWER_COUNT = 3_000, 3_600
BUSY_VIEWER_COUNT = OTHER_VIEWER_COUNT if IS_CONTROL else 11_000
ADMISSION_LIMIT = 1_150
REFRESH_SECONDS, RAMP_ROUND_COUNT, STEADY_ROUND_COUNT = 15, 7, 6


@dataclass
class Audience:
    """Viewers that share a socket, follow routes, and send once in every REFRESH_SECONDS."""

    clients: dict[int, Client]
    listed_shard_ids: dict[int, int]
    udp_socket: socket.socket

    def send_request(self, client: Client) -> None:
        purpose = "REFRESH" if client.lease_ids else "JOIN"
        exchange = client.build_exchange(purpose, demand=client.build_demand())
        self.udp_socket.sendto(client.credential.seal_exchange(exchange), client.target)

    def receive_replies(self, deadline: float) -> None:
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            self.udp_socket.settimeout(remaining_seconds)
            try:
                datagram = self.udp_socket.recv(MAX_DATAGRAM_BYTES)
            except TimeoutError:
                return
            client = self.clients[int.from_bytes(datagram[2:10], "big", signed=True)]
            reply = client.credential.open_reply(datagram)
            client.apply_reply(reply, time.monotonic())
            if "list" in reply:
                self.listed_shard_ids[client.peer_id] = reply["shard_id"]
            if route := reply.get("route"):
                if route["shard_id"] != client.shard_id:
                    client.shard_id, client.stamp = route["shard_id"], ZERO_STAMP
                    client.lease_ids = []
                client.target = tuple(route["replicas"][0])
                client.routing_version = route["routing_version"]
            if get_refusal_reason(reply) in ("NOT_LEADER", "WRONG_SHARD", "ECHO_REQUIRED"):
                self.send_request(client)

    def run_round(self, share: float) -> None:
        """Only `share` of the viewers have started."""
        start_time = time.monotonic()
        self.listed_shard_ids.clear()
        for index, client in enumerate(self.clients.values()):
            if index % 10 == 0:
                self.receive_replies(start_time + REFRESH_SECONDS * index / len(self.clients))
            if index % RAMP_ROUND_COUNT < share * RAMP_ROUND_COUNT:
                self.send_request(client)
        self.receive_replies(start_time + REFRESH_SECONDS)

    def count_viewers(self, title_id: int) -> dict[int, int]:
        """Returns the viewers that got a list in the last round, by shard id."""
        return dict(
            collections.Counter(
                shard_id
                for peer_id, shard_id in self.listed_shard_ids.items()
                if self.clients[peer_id].title_id == title_id
            )
        )


def create_audience(cluster: Cluster, title_ids: list[int]) -> Audience:
    clients = {}
    for peer_id, title_id in enumerate(title_ids, FIRST_VIEWER_ID):
        shard_id = get_home_shard(cluster, title_id)
        clients[peer_id] = create_client(cluster, peer_id, shard_id, title_id=title_id)
        clients[peer_id].socket.close()
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    return Audience(clients, {}, udp_socket)


def check_split() -> tuple[bool, str]:
    cluster = Cluster(
        shard_count=SHARD_COUNT,
        serving_thread_count=SHARD_COUNT,
        admission_limit=ADMISSION_LIMIT,
    )
    cluster.start_trackers()
    wait_for_stable_leaders(cluster)
    premiere_id = register_title(cluster, "premiere")
    title_ids = [register_title(cluster, f"title-{index}") for index in range(TITLE_COUNT)]
    cluster.run_sowatch("title", "split", "premiere", "--partitions", 2, "--hours", 24)
    for shard_id in range(SHARD_COUNT):
        server = create_client(cluster, 1, shard_id, is_server=True)
        server.set_offer(60_000, [[0, [0, max(title_ids) + 1]]])
        server.start_heartbeats()

    generator = random.Random(1)
    busy_id, _, other_id = rank_shards(premiere_id, SHARD_COUNT)
    watched_ids = [premiere_id] * PREMIERE_VIEWER_COUNT
    for shard_id, viewer_count in [(busy_id, BUSY_VIEWER_COUNT), (other_id, OTHER_VIEWER_COUNT)]:
        hosted_ids = [each for each in title_ids if get_home_shard(cluster, each) == shard_id]
        watched_ids += generator.choices(hosted_ids, k=viewer_count)
    generator.shuffle(watched_ids)
    audience = create_audience(cluster, watched_ids)
    counts = []
    for number in range(1, RAMP_ROUND_COUNT + STEADY_ROUND_COUNT + 1):
        audience.run_round(number / RAMP_ROUND_COUNT)
        counts.append(audience.count_viewers(premiere_id))
        log_message(f"{len(audience.listed_shard_ids)} lists; the premiere by shard: {counts[-1]}")
    require_condition(len(counts[1]) == 2, f"the premiere was not split: {counts[1]}")
    require_condition(sum(counts[-1].values()) > 0.9 * PREMIERE_VIEWER_COUNT, "too few lists")
    cluster.print_status()
    return len(counts[-1]) >= 2, f"the premiere's viewers by shard: {counts[1]}, then {counts[-1]}"


run_test(check_split, seconds=240, cores=2)
