"""The clients of placement_audit.py. Each records what it sends and gets back."""

import itertools
import json
import random
import threading
import time
import traceback

from harness.cluster import Cluster
from harness.maps import create_cost_map, push_maps
from harness.peers import create_client
from harness.tracker import DATAGRAM_PORT
from protocol.client import FIRST_VIEWER_ID, Client, list_assignments, list_source_ids
from protocol.encoding import Message

SHARD_COUNT = 4
SLOT_COUNT = 2
PEER_TITLE_ID = 1
FIRST_CACHED_TITLE_ID = 100
PREFIXES_BY_PID = {"east:metro:homes": ["127.10.0.0/16"], "west:metro:servers": ["127.11.0.0/16"]}


class Workload:
    """Runs the clients in threads, and keeps their events in `events` and in history.jsonl."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.events: list[Message] = []
        self.history_file = open("history.jsonl", "w")
        self.lock = threading.Lock()
        self.indexes = itertools.count(1)
        self.cached_title_ids = itertools.count(FIRST_CACHED_TITLE_ID)

    def record_event(self, kind: str, **fields: object) -> None:
        event = {"kind": kind, "time": time.monotonic(), **fields}
        with self.lock:
            self.events.append(event)
            print(json.dumps(event), file=self.history_file, flush=True)

    def start_clients(self) -> None:
        counts = {
            self.run_server: 1,
            self.run_holder: 3,
            self.run_viewer: 8,
            self.run_reporter: 6,
            self.run_ban_probe: 2,
        }
        for shard_id in range(SHARD_COUNT):
            for function, count in counts.items():
                for _ in range(count):
                    self.start_thread(function, shard_id)
        for admin_function in (self.write_prices, self.read_prices, self.push_costs):
            self.start_thread(admin_function)

    def start_thread(self, function: object, *arguments: object) -> None:
        def run_function() -> None:
            try:
                function(*arguments)  # type: ignore[operator]
            except Exception:
                self.record_event("client_error", text=traceback.format_exc())

        threading.Thread(target=run_function, daemon=True).start()

    def create_peer(self, shard_id: int, title_id: int | None = None) -> Client:
        index = next(self.indexes)
        address = f"127.10.{index // 250}.{index % 250 + 1}"
        return create_client(
            self.cluster, FIRST_VIEWER_ID + index, shard_id, address, title_id=title_id
        )

    def send_exchange(
        self, client: Client, purpose: str = "HEARTBEAT", **fields: object
    ) -> Message:
        """Repeats an exchange until it is acknowledged. Only the sent fields are repeated."""
        while True:
            sent_time = time.monotonic()
            common = {"peer": client.peer_id, "shard": client.shard_id}
            self.record_event("send", **common, lease_ids=client.lease_ids)
            reply = client.send_once(purpose, 0.7, **fields)
            if reply and "acknowledgement" in reply:
                self.record_event(
                    "reply",
                    **common,
                    sent=sent_time,
                    map_version=reply.get("list", {}).get("map_version"),
                    is_list="list" in reply,
                    leases=[[a["lease_id"], a["source_id"]] for a in list_assignments(reply)],
                )
                return reply
            if not reply and random.random() < 0.3:
                trackers = self.cluster.list_running_trackers() or self.cluster.trackers.values()
                client.target = (random.choice(list(trackers)).address, DATAGRAM_PORT)
            time.sleep(0.15)

    def request_list(self, viewer: Client, purpose: str, **fields: object) -> Message:
        demand = viewer.build_demand(is_fallback=True, min_map_version=viewer.map_version, **fields)
        return self.send_exchange(viewer, purpose, demand=demand)

    def release_leases(self, viewer: Client, **fields: object) -> None:
        viewer.lease_ids = []
        self.send_exchange(viewer, **fields)

    def run_server(self, shard_id: int) -> None:
        server = create_client(self.cluster, 1, shard_id, "127.11.0.1", is_server=True)
        server.set_offer(50, [[0, [FIRST_CACHED_TITLE_ID, 512]]])
        while True:
            self.send_exchange(server)
            time.sleep(1)

    def run_holder(self, shard_id: int) -> None:
        holder = self.create_peer(shard_id)
        holder.set_offer(SLOT_COUNT, [[PEER_TITLE_ID, [0, 100]]])
        while True:
            self.send_exchange(holder)
            time.sleep(26 if random.random() < 0.01 else 1)

    def run_viewer(self, shard_id: int) -> None:
        viewer = self.create_peer(shard_id, PEER_TITLE_ID)
        while True:
            self.request_list(viewer, "REFRESH" if viewer.lease_ids else "JOIN")
            time.sleep(random.uniform(0.5, 2))
            if random.random() < 0.01:
                viewer = self.create_peer(shard_id, PEER_TITLE_ID)
            elif random.random() < 0.5:
                self.release_leases(viewer)
                time.sleep(random.uniform(0, 1))

    def run_reporter(self, shard_id: int) -> None:
        """Changes its holdings in bursts, and audits them in between without a resend."""
        peer = self.create_peer(shard_id)
        is_fast = random.random() < 0.3
        while True:
            for _ in range(random.randrange(1, 200 if is_fast else 3)):
                holdings = [
                    [scope, sorted(random.sample(range(120), 60))] for scope in range(600, 608)
                ]
                peer.set_offer(0, holdings)
                self.send_exchange(peer)
                self.record_event("report", peer=peer.peer_id, offer=peer.offer)
                time.sleep(0.07)
            for _ in range(random.randrange(1, 20)):
                time.sleep(1)
                answer = self.send_exchange(peer, "AUDIT", offer=None)["acknowledgement"]
                self.record_event(
                    "audit",
                    peer=peer.peer_id,
                    sequence=answer["holdings_sequence"],
                    holdings=answer["stored_holdings"],
                )

    def run_ban_probe(self, shard_id: int) -> None:
        """Two viewers end a lease on a new peer, and report it as corrupt at different times."""
        while True:
            peer = self.create_peer(shard_id)
            piece = 1000 + 10 * (peer.peer_id - FIRST_VIEWER_ID)
            peer.set_offer(4, [[PEER_TITLE_ID, [piece, piece + 5]]])
            viewers = [self.create_peer(shard_id, PEER_TITLE_ID) for _ in range(3)]

            def probe_peer(viewer: Client) -> bool:
                self.send_exchange(peer)
                reply = self.request_list(viewer, "JOIN", first_piece=piece)
                self.release_leases(viewer)
                time.sleep(0.7)
                return peer.peer_id in list_source_ids(reply)

            for viewer in viewers[:2]:
                while not probe_peer(viewer):
                    pass
            for index, viewer in enumerate(viewers[:2]):
                time.sleep(random.uniform(0, 12))
                self.send_exchange(viewer, failures=[[peer.peer_id, "CORRUPT"]])
                while index == 0 and not probe_peer(viewers[2]):
                    pass
            self.record_event("ban", peer=peer.peer_id)
            for _ in range(25):
                probe_peer(viewers[2])

    def register_dormant_peer(self, shard_id: int) -> tuple[Client, Client]:
        """Returns the peer's links to `shard_id` and to the shard of its heartbeats."""
        link = self.create_peer(shard_id)
        link.title_id = next(self.cached_title_ids)
        wake_shard_id = (shard_id + 1) % SHARD_COUNT
        link.set_offer(0, [[link.title_id, [0, 100]]])
        for _ in range(2):
            self.send_exchange(link, wake_shard_id=wake_shard_id)
        primary = create_client(self.cluster, link.peer_id, wake_shard_id, link.address)
        primary.set_offer(1, [[PEER_TITLE_ID + 1, [0, 1]]])
        return link, primary

    def probe_wake(self, link: Client, primary: Client) -> None:
        viewer = self.create_peer(link.shard_id, link.title_id)
        start_time, is_woken = time.monotonic(), False
        while not is_woken and time.monotonic() < start_time + 45:
            advice = self.send_exchange(primary).get("cache_advice") or {}
            is_woken = advice.get("wake_shard_id") == link.shard_id
            self.request_list(viewer, "JOIN")
            time.sleep(0.5)
        self.release_leases(viewer)
        self.record_event("wake", peer=link.peer_id, shard=link.shard_id, is_woken=is_woken)

    def call_any_tracker(self, method: str, path: str, *body: object, **options: object) -> tuple:
        tracker = random.choice(list(self.cluster.trackers.values()))
        time.sleep(0.1)
        return tracker.call_api(method, path, *body, timeout_s=3, **options)

    def write_prices(self) -> None:
        """Raises the server price, and replays earlier requests."""
        requests = []
        for step in itertools.count(1):
            status, revision = self.call_any_tracker("GET", "/v1/revision")
            if status != 200:
                continue
            headers = {"Sowatch-Request-Id": f"p{step}", "Sowatch-Base-Revision": str(revision)}
            requests.append(({"server_price": 2 + step / 8192}, headers))
            for body, each in (requests[-1], random.choice(requests)):
                status, _ = self.call_any_tracker(
                    "PUT", "/v1/policy/server-price", body, headers=each
                )
                if status == 200:
                    self.record_event("price_write", price=body["server_price"])

    def read_prices(self) -> None:
        while True:
            sent_time = time.monotonic()
            status, policy = self.call_any_tracker("GET", "/v1/policy")
            if status == 200:
                self.record_event("price_read", sent=sent_time, price=policy["server_price"])

    def push_costs(self) -> None:
        for step in itertools.count(1):
            costs = create_cost_map(PREFIXES_BY_PID, lambda a, b: 1 if a == b else 10 + step)
            tracker = random.choice(list(self.cluster.trackers.values()))
            status, body = push_maps(tracker, costs=costs, timeout_s=5)
            if status == 200:
                self.record_event("map_push", version=int(body["version"]))
            time.sleep(2)
