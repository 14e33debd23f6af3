"""The windows of browser_audit.py, and the conversion of their records into a history."""

import contextlib
import json
import time
import urllib.parse
from pathlib import Path

from cryptography.exceptions import InvalidTag

from harness.cluster import KEY_FILE
from harness.waiting import log_message, read_clock
from protocol.client import MAX_DATAGRAM_BYTES, bind_socket, get_refusal_reason
from protocol.credentials import Credential, read_recipient_id
from protocol.encoding import parse_endpoint
from protocol.grants import read_active_key
from protocol.routing import rank_shards

PAGE_PORT = 8000
PAGE_ORIGIN = f"http://127.0.0.1:{PAGE_PORT}"
ENDPOINT_BYTES = 18
REPLY_TIMEOUT_SECONDS = 3
SLOT_COUNT = 1
# Above every sequence of a page, so that each exchange of the history has its own.
FIRST_AUDIT_SEQUENCE = 1 << 32


class BrowserRecorder:
    """Records what pages send and receive, and asks trackers for the pages' stored holdings."""

    def __init__(self, cluster, titles, history):
        self.titles, self.history = titles, history
        self.account_url = cluster.account.url
        self.active_key = read_active_key(Path(KEY_FILE))
        descriptors = [cluster.account.wait_for_descriptor(title) for title in titles]
        self.shard_replicas = descriptors[0]["trackers"]["shard_replicas"]
        self.home_shard_ids = [
            rank_shards(each["title"]["id"], len(self.shard_replicas))[0] for each in descriptors
        ]
        self.start_epoch_s = time.time() - read_clock()
        self.records = []
        self.offers = {}
        self.audit_sequence = FIRST_AUDIT_SEQUENCE

    def add_record(self, tab_name, record):
        record |= {"tab": tab_name, "time": record.pop("epoch_ms") / 1000 - self.start_epoch_s}
        if record["kind"] == "sent":
            datagram = bytes.fromhex(record["bytes"])[ENDPOINT_BYTES:]
            record["bytes"] = datagram.hex()
            credential = Credential.derive_from_request(self.active_key, datagram)
            if (message := credential.open_message(datagram)[1]).get("offer"):
                self.offers[credential.peer_id, message["shard_id"]] = credential, message
        self.records.append(record)

    def audit_holdings(self, generator):
        """Also asks for pages that are frozen or closed, which cannot repair a loss."""
        if not self.offers:
            return
        credential, latest = generator.choice(list(self.offers.values()))
        exchange = {name: latest[name] for name in ("shard_id", "incarnation", "routing_version")}
        for reply in self.send_audit(credential, exchange):
            if get_refusal_reason(reply) == "ECHO_REQUIRED":
                self.send_audit(credential, {**exchange, "echo": reply["refusal"]["stamp"]})

    def send_audit(self, credential, fields):
        """Asks every replica, and returns the replies or expiry notices."""
        self.audit_sequence += 1
        exchange = {**fields, "purpose": "AUDIT", "sequence": self.audit_sequence}
        datagram, replies = credential.seal_exchange(exchange), []
        self.add_audit_record("sent", datagram)
        with bind_socket("127.0.0.1") as udp_socket, contextlib.suppress(TimeoutError):
            udp_socket.settimeout(0.2)
            for replica in self.shard_replicas[exchange["shard_id"]]:
                udp_socket.sendto(datagram, tuple(parse_endpoint(replica)))
            while response := udp_socket.recv(MAX_DATAGRAM_BYTES):
                self.add_audit_record("received", response)
                replies.append(credential.open_message(response)[1])
        return replies

    def add_audit_record(self, kind, datagram):
        self.records.append(
            {"kind": kind, "tab": "audit", "time": read_clock(), "bytes": datagram.hex()}
        )

    def decode_records(self):
        """Writes the records to the history in the order of time, with decrypted datagrams."""
        decoder = DatagramDecoder(self.active_key, self.history)
        for record in sorted(self.records, key=lambda each: each["time"]):
            kind, event_time = record.pop("kind"), record.pop("time")
            if kind == "sent":
                decoder.decode_request(event_time, record["tab"], bytes.fromhex(record["bytes"]))
            elif kind == "received":
                decoder.decode_reply(event_time, bytes.fromhex(record["bytes"]))
            else:
                self.history.record_event(kind, event_time, **record)


class DatagramDecoder:
    """Turns datagrams into the events of clients.py."""

    def __init__(self, active_key, history):
        self.active_key, self.history = active_key, history
        self.credentials = {}
        self.first_send_times, self.pending_keys = {}, {}

    def decode_request(self, event_time, tab_name, datagram):
        credential = Credential.derive_from_request(self.active_key, datagram)
        peer_id = credential.peer_id
        known_credentials = self.credentials.setdefault(peer_id, {})
        if credential.token not in known_credentials:
            known_credentials[credential.token] = credential
            fields = {"slot_count": SLOT_COUNT, "ticket_key": credential.ticket_key.hex()}
            self.history.record_event("credential", event_time, peer_id=peer_id, **fields)
        kind, exchange = credential.open_message(datagram)
        if kind != "exchange":
            return
        key = peer_id, exchange["incarnation"], exchange["sequence"]
        shard_id, is_audit = exchange["shard_id"], exchange["purpose"] == "AUDIT"
        if key not in self.first_send_times:
            self.first_send_times[key] = event_time
            self.history.record_event(
                "exchange", event_time, peer_id=peer_id, tab=tab_name, exchange=exchange
            )
            if not is_audit:
                self.pending_keys[peer_id, shard_id] = key
        self.history.record_event(
            "send", event_time, peer_id=peer_id, shard_id=shard_id, is_audit=is_audit
        )

    def open_datagram(self, datagram):
        *previous_credentials, first_credential = reversed(
            self.credentials[read_recipient_id(datagram)].values()
        )
        for credential in previous_credentials:
            try:
                return credential.open_message(datagram)
            except InvalidTag:
                pass
        return first_credential.open_message(datagram)

    def decode_reply(self, event_time, datagram):
        kind, reply = self.open_datagram(datagram)
        if kind != "reply":
            return
        peer_id = read_recipient_id(datagram)
        key, link = (peer_id, reply["incarnation"], reply["sequence"]), (peer_id, reply["shard_id"])
        is_accepted = (
            self.pending_keys.get(link) == key
            and event_time - self.first_send_times[key] < REPLY_TIMEOUT_SECONDS
        )
        if is_accepted and "acknowledgement" in reply:
            del self.pending_keys[link]
        fields = {"arrived_at": event_time, "is_accepted": is_accepted, "reply": reply}
        self.history.record_event("reply", event_time, peer_id=peer_id, **fields)


class Tab:
    """A window with drivers/recording-player.html."""

    def __init__(self, chromium, context_id, name, recorder, title_seconds, is_corrupt):
        self.chromium, self.context_id, self.name = chromium, context_id, name
        self.recorder, self.title_seconds, self.is_corrupt = recorder, title_seconds, is_corrupt
        self.target_id = self.session_id = self.title = None

    def record_action(self, action):
        log_message(f"{self.name}: {action}")
        record = {"kind": "action", "action": action, "epoch_ms": time.time() * 1000}
        self.recorder.add_record(self.name, record)

    def send_command(self, method, **parameters):
        return self.chromium.send_command(method, self.session_id, **parameters)

    def draw_position(self, generator):
        """Windows stay within a minute of each other, so that they have pieces to share."""
        return (read_clock() + generator.uniform(0, 60)) % (self.title_seconds - 120)

    def load_page(self, generator):
        self.title = generator.choices(self.recorder.titles, (3, 1))[0]
        settings = {
            "accountUrl": self.recorder.account_url,
            "title": self.title,
            "slotCount": SLOT_COUNT,
            "cacheBytes": 12_000_000,
            "isCorrupt": self.is_corrupt,
            "startPosition": self.draw_position(generator),
        }
        query = urllib.parse.urlencode({"settings": json.dumps(settings)})
        self.record_action("load")
        self.send_command("Page.navigate", url=f"{PAGE_ORIGIN}/recording-player.html?{query}")

    def reopen_window(self, generator):
        if self.target_id:
            self.record_action("close")
            self.chromium.send_command("Target.closeTarget", targetId=self.target_id)
            time.sleep(generator.uniform(0, 25))
        self.target_id, self.session_id = self.chromium.open_window(
            self.context_id, lambda record: self.recorder.add_record(self.name, record)
        )
        self.load_page(generator)

    def seek_video(self, generator):
        self.record_action("seek")
        expression = f"video.currentTime = {self.draw_position(generator)}"
        self.send_command("Runtime.evaluate", expression=expression)

    def freeze_page(self, generator):
        """Stops the page's scripts without an event, as a suspended device does."""
        self.record_action("freeze")
        self.send_command("Debugger.enable")
        self.send_command("Debugger.pause")
        time.sleep(generator.choice((8, 17, 26, 40)))
        self.record_action("resume")
        self.send_command("Debugger.disable")

    def evict_storage(self, generator):
        self.record_action("evict")
        self.send_command("Storage.clearDataForOrigin", origin=PAGE_ORIGIN, storageTypes="all")

    def run_random_action(self, generator):
        actions = [self.load_page, self.reopen_window, self.evict_storage]
        actions += [self.seek_video, self.freeze_page] * 3
        (generator.choice(actions) if self.target_id else self.reopen_window)(generator)
