"""A blocking client, with which a test scripts the exchanges of a viewer, a peer or a server."""

import dataclasses
import http.client
import json
import math
import random
import socket
import threading
import time
from collections.abc import Iterable, Sequence
from typing import Any

from protocol.credentials import Credential
from protocol.encoding import Endpoint, Holding, Message
from protocol.json_messages import decode_json_reply, encode_json_exchange
from protocol.messages import ZERO_STAMP

# Consecutive ids from 2^62 would be the devices of one subject.
FIRST_VIEWER_ID = 3 << 60
LEASE_SECONDS = 30
MAX_DATAGRAM_BYTES = 2048
LEADER_SEARCH_REASONS = ("NOT_LEADER", "NO_QUORUM")


class ExchangeError(Exception):
    """A shard did not answer an exchange that a test's setup needs."""


@dataclasses.dataclass(frozen=True)
class RetryLimits:
    """send_exchange gives up after timeout_seconds or attempt_count, whichever comes first."""

    timeout_seconds: float = 15
    attempt_timeout_seconds: float = 2
    attempt_count: float = math.inf


def get_refusal_reason(reply: Message | None) -> str | None:
    return reply["refusal"]["reason"] if reply and "refusal" in reply else None


def list_assignments(reply: Message | None) -> list[Message]:
    return list(reply["list"]["assignments"]) if reply and "list" in reply else []


def list_source_ids(reply: Message | None) -> list[int]:
    return [assignment["source_id"] for assignment in list_assignments(reply)]


def send_http_exchange(
    connection: http.client.HTTPConnection, credential: Credential, exchange: Message
) -> tuple[int, bytes]:
    """Returns the response's status and body."""
    path, body = encode_json_exchange(exchange)
    headers = {
        "Authorization": f"Bearer {credential.format_text()}",
        "Content-Type": "application/json",
    }
    connection.request("POST", path, json.dumps(body).encode(), headers)
    response = connection.getresponse()
    return response.status, response.read()


class Client:
    """One peer's link to one shard. Its datagrams come from `address`, which must be local.

    Every exchange has the current `offer`, `connectivity`, `access_pass` and `lease_ids`, unless
    its fields override them. While `keeps_leases` is true, `lease_ids` has the latest list's
    leases until they expire. While `http_connection` is set, exchanges use it instead of UDP.
    """

    def __init__(
        self,
        credential: Credential,
        shard_id: int,
        replicas: Iterable[Endpoint],
        address: str = "127.0.0.1",
        title_id: int | None = None,
        access_pass: str | None = None,
        routing_version: int = 0,
        limits: RetryLimits = RetryLimits(),
        keeps_leases: bool = True,
    ) -> None:
        self.credential, self.peer_id, self.shard_id = credential, credential.peer_id, shard_id
        self.title_id, self.access_pass = title_id, access_pass
        self.routing_version, self.limits, self.keeps_leases = routing_version, limits, keeps_leases
        self.replicas = [tuple(replica) for replica in replicas]
        self.target = self.replicas[0]
        self.incarnation, self.sequence = random.getrandbits(63), 0
        self.stamp: Sequence[int] = ZERO_STAMP
        self.lease_ids: list[int] = []
        self.listed_at = math.inf
        self.map_version = 0
        self.capabilities = 0
        self.offer: Message | None = None
        self.connectivity: Message | None = None
        self.http_connection: http.client.HTTPConnection | None = None
        self.http_status = 0
        self.lock = threading.RLock()
        self.address, self.socket = address, bind_socket(address)

    def change_address(self, address: str) -> None:
        with self.lock:
            self.socket.close()
            self.address, self.socket = address, bind_socket(address)

    def set_offer(
        self, slot_count: int, holdings: Sequence[Holding], port: int = 8080, **fields: Any
    ) -> None:
        sequence = self.offer["sequence"] + 1 if self.offer else 1
        self.offer = {
            "port": port,
            "budget": slot_count,
            "lease_limit": slot_count,
            "base_sequence": 0,
            "sequence": sequence,
            "holdings": holdings,
            **fields,
        }

    def build_demand(self, **fields: Any) -> Message:
        """By default, the demand is for one source of piece 0."""
        return {
            "title_id": self.title_id,
            "first_piece": 0,
            "piece_count": 1,
            "slot_count": 1,
            **fields,
        }

    def build_exchange(self, purpose: str, **fields: Any) -> Message:
        self.sequence += 1
        now = time.monotonic()
        if now >= self.listed_at + LEASE_SECONDS:
            self.lease_ids = []
        return {
            "shard_id": self.shard_id,
            "incarnation": self.incarnation,
            "sequence": self.sequence,
            "purpose": purpose,
            "echo": self.stamp,
            "routing_version": self.routing_version,
            "offer": self.offer and {**self.offer, "clock_ms": int(now * 1000)},
            "access_pass": self.access_pass,
            "lease_ids": self.lease_ids,
            "connectivity": self.connectivity,
            "capabilities": self.capabilities,
            **fields,
        }

    def send_datagram(self, exchange: Message) -> None:
        self.socket.sendto(self.credential.seal_exchange(exchange), self.target)

    def receive_reply(self, timeout_seconds: float, sequence: int | None = None) -> Message | None:
        """Returns the next reply to `sequence` or to any exchange, or None after the timeout."""
        return self.receive_message("reply", timeout_seconds, sequence)

    def receive_hint(self, timeout_seconds: float) -> Message | None:
        """Returns the hint that follows the latest exchange, or None after the timeout."""
        return self.receive_message("hint", timeout_seconds, self.sequence)

    def receive_message(
        self, expected_kind: str, timeout_seconds: float, sequence: int | None
    ) -> Message | None:
        deadline = time.monotonic() + timeout_seconds
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            self.socket.settimeout(remaining_seconds)
            try:
                kind, message = self.credential.open_message(self.socket.recv(MAX_DATAGRAM_BYTES))
            except TimeoutError:
                break
            if (
                kind == expected_kind
                and message["incarnation"] == self.incarnation
                and sequence in (None, message["sequence"])
            ):
                return message
        return None

    def send_once(self, purpose: str, timeout_seconds: float = 1, **fields: Any) -> Message | None:
        """Sends one exchange to the presumed leader. Returns the reply or None."""
        with self.lock:
            sent_at, exchange = time.monotonic(), self.build_exchange(purpose, **fields)
            if self.http_connection:
                self.http_status, body = send_http_exchange(
                    self.http_connection, self.credential, exchange
                )
                reply = decode_json_reply(json.loads(body)) if self.http_status == 200 else None
            else:
                self.send_datagram(exchange)
                reply = self.receive_reply(timeout_seconds, exchange["sequence"])
            self.update_target(reply)
            if reply:
                self.apply_reply(reply, sent_at)
            return reply

    def update_target(self, reply: Message | None) -> None:
        reason, route = get_refusal_reason(reply), reply and reply.get("route")
        if route and route["shard_id"] == self.shard_id:
            self.replicas = [tuple(replica) for replica in route["replicas"]]
            if reason == "NOT_LEADER" and self.replicas[0] != self.target:
                self.target = self.replicas[0]
                return
        if reply is None or reason in LEADER_SEARCH_REASONS:
            index = self.replicas.index(self.target) + 1 if self.target in self.replicas else 0
            self.target = self.replicas[index % len(self.replicas)]

    def apply_reply(self, reply: Message, sent_at: float) -> None:
        if get_refusal_reason(reply) == "ECHO_REQUIRED":
            self.stamp = reply["refusal"]["stamp"]
        if acknowledgement := reply.get("acknowledgement"):
            self.stamp = acknowledgement["stamp"]
            if self.connectivity and "mapping" in acknowledgement:
                self.connectivity["mapping_cookie"] = acknowledgement["mapping"]["cookie"]
        if "list" in reply:
            self.map_version = max(self.map_version, reply["list"]["map_version"])
            if self.keeps_leases:
                self.lease_ids = [assignment["lease_id"] for assignment in list_assignments(reply)]
                self.listed_at = sent_at

    def send_exchange(
        self, purpose: str = "HEARTBEAT", timeout_seconds: float | None = None, **fields: Any
    ) -> Message | None:
        """Follows NOT_LEADER, NO_QUORUM and ECHO_REQUIRED within `limits`.

        Returns the leader's reply, or None. timeout_seconds overrides the limits' timeout.
        """
        deadline = time.monotonic() + (timeout_seconds or self.limits.timeout_seconds)
        attempt_count = 0
        with self.lock:
            while (
                remaining_seconds := deadline - time.monotonic()
            ) > 0 and attempt_count < self.limits.attempt_count:
                attempt_count += 1
                attempt_timeout_seconds = min(
                    self.limits.attempt_timeout_seconds, remaining_seconds
                )
                previous_target = self.target
                reply = self.send_once(purpose, attempt_timeout_seconds, **fields)
                reason = get_refusal_reason(reply)
                if reply and reason not in (*LEADER_SEARCH_REASONS, "ECHO_REQUIRED"):
                    return reply
                has_hint = (
                    reply
                    and reason == "NOT_LEADER"
                    and "route" in reply
                    and self.replicas[0] != previous_target
                )
                if not has_hint and reason != "ECHO_REQUIRED":
                    time.sleep(0.1)
        return None

    def require_acknowledgement(self, purpose: str = "HEARTBEAT", **fields: Any) -> Message:
        for _ in range(5):
            reply = self.send_exchange(purpose, **fields)
            if reply and "acknowledgement" in reply:
                return reply
            time.sleep(reply["refusal"]["retry_after_ms"] / 1000 if reply else 0)
        raise ExchangeError(
            f"peer {self.peer_id} got no acknowledgement from shard {self.shard_id}: {reply}"
        )

    def request_list(
        self, purpose: str = "JOIN", failures: Sequence[Any] = (), **demand_fields: Any
    ) -> Message:
        """Returns an acknowledged reply, which has a list or a refusal."""
        return self.require_acknowledgement(
            purpose, demand=self.build_demand(**demand_fields), failures=failures
        )

    def request_source(
        self,
        purpose: str,
        timeout_seconds: float = 10,
        failures: Sequence[Any] = (),
        **demand_fields: Any,
    ) -> int | str | None:
        """Repeats a refused request every second, with the highest map version received.

        Returns the id of the list's first source, or the last refusal's reason.
        """
        deadline = time.monotonic() + timeout_seconds
        while True:
            demand = self.build_demand(min_map_version=self.map_version, **demand_fields)
            reply = self.send_exchange(purpose, demand=demand, failures=failures)
            if source_ids := list_source_ids(reply):
                return source_ids[0]
            if time.monotonic() >= deadline:
                return get_refusal_reason(reply)
            time.sleep(1)

    def start_heartbeats(self, timeout_seconds: float = 20) -> None:
        """Registers the offer, and then repeats it every second until the process exits."""

        def send_heartbeats() -> None:
            while True:
                time.sleep(1)
                self.send_exchange()

        deadline = time.monotonic() + timeout_seconds
        while not self.require_acknowledgement()["acknowledgement"]["is_echo_fresh"]:
            if time.monotonic() >= deadline:
                raise ExchangeError(
                    f"peer {self.peer_id} had no fresh echo after {timeout_seconds} s"
                )
            time.sleep(0.25)
        threading.Thread(target=send_heartbeats, daemon=True).start()


def bind_socket(address: str) -> socket.socket:
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp_socket.bind((address, 0))
    return udp_socket
