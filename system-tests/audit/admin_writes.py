"""Catalogue writes and reads through random trackers, and the model that checks them."""

import collections
import random
import threading

from harness.content import create_registration
from harness.tracker import create_write_headers

ACTIVE_NAME_COUNT = 4
TIMEOUT_SECONDS = 4


class AdminWriter(threading.Thread):
    """Registers, withdraws, restores and deletes titles, one request at a time.

    It repeats earlier requests with their headers, as a delayed proxy would, and reads the whole
    catalogue after each write. A name is reused for other content after its deletion.
    """

    def __init__(self, testbed, seed):
        super().__init__(daemon=True)
        self.testbed, self.random = testbed, random.Random(seed)
        self.stop_event = threading.Event()
        self.requests = []

    def call_tracker(self, method, path, body=None, headers=None):
        tracker = self.random.choice(self.testbed.trackers)
        return tracker.call_api(method, path, body, timeout_s=TIMEOUT_SECONDS, headers=headers)

    def create_request(self, revision):
        index = len(self.requests)
        # The set of names slides, so that the states of the earlier names must last.
        name = f"ledger-{index // 10 + self.random.randrange(ACTIVE_NAME_COUNT)}"
        operation = self.random.choice(("register", "register", "withdraw", "undo", "delete"))
        return {
            "index": index,
            "name": name,
            "operation": operation,
            "body": create_registration(name, str(index)) if operation == "register" else None,
            "headers": create_write_headers(revision),
        }

    def send_request(self, request):
        name, body = request["name"], request["body"]
        method, path = {
            "register": ("POST", "/v1/titles"),
            "withdraw": ("PUT", f"/v1/policy/withdrawn-titles/{name}"),
            "undo": ("DELETE", f"/v1/policy/withdrawn-titles/{name}"),
            "delete": ("DELETE", f"/v1/titles/{name}"),
        }[request["operation"]]
        status, _ = self.call_tracker(method, path, body, request["headers"])
        self.testbed.history.record_event(
            "admin_write",
            index=request["index"],
            name=name,
            operation=request["operation"],
            digest=body and body["manifest_digest"],
            status=status,
        )

    def read_catalogue(self):
        status, records = self.call_tracker("GET", "/v1/catalogue/records")
        if status == 200:
            rows = [
                [each["entry"]["name"], each["entry"]["manifest_digest"], each["state"]]
                for each in records
                if each["entry"]["name"].startswith("ledger-") and each["state"] != "deleted"
            ]
            self.testbed.history.record_event("admin_read", rows=rows)

    def run(self):
        while not self.stop_event.wait(self.random.uniform(0, 0.4)):
            if self.requests and self.random.random() < 0.25:
                self.send_request(self.random.choice(self.requests[-20:]))
            else:
                status, revision = self.call_tracker("GET", "/v1/revision")
                if status == 200:
                    self.requests.append(self.create_request(revision))
                    self.send_request(self.requests[-1])
            self.read_catalogue()


def apply_write(state, write):
    """A name's state is None or (digest, state). Returns (is_applied, the next state)."""
    if write["operation"] == "register":
        return (True, (write["digest"], "available")) if state is None else (False, state)
    if state is None or write["operation"] == "delete":
        return state is not None or write["operation"] != "withdraw", None
    return True, (state[0], "withdrawn" if write["operation"] == "withdraw" else "available")


class AdminWriteModel:
    """Keeps every history of each name that the responses allow, as (state, open request indexes).

    A request is open until it takes effect. It can do so at any time after it was first sent, but
    at most once, and never after a later request for the name was acknowledged.
    """

    def __init__(self):
        self.histories = collections.defaultdict(lambda: {(None, frozenset())})
        self.writes = {}

    def expand_histories(self, name):
        histories, pending = self.histories[name], list(self.histories[name])
        while pending:
            state, indexes = pending.pop()
            for index in indexes:
                is_applied, next_state = apply_write(state, self.writes[index])
                history = (next_state, indexes - {index})
                if is_applied and history not in histories:
                    histories.add(history)
                    pending.append(history)

    def check_write(self, event):
        """Yields a description if no history explains the response."""
        name, index = event["name"], event["index"]
        if index not in self.writes:
            self.writes[index] = event
            self.histories[name] = {
                (state, indexes | {index}) for state, indexes in self.histories[name]
            }
        self.expand_histories(name)
        if event["status"] == 200:
            histories = {
                (state, frozenset(other for other in indexes if other > index))
                for state, indexes in self.histories[name]
                if index not in indexes
            }
            if not histories:
                yield f"{event} was acknowledged, but no history allows it"
            self.histories[name] = histories or self.histories[name]

    def check_read(self, event):
        """Yields a description of each name whose state no history explains."""
        states = {name: (digest, state) for name, digest, state in event["rows"]}
        if len(states) < len(event["rows"]):
            yield f"a name has several titles: {event['rows']}"
        for name in list(self.histories):
            self.expand_histories(name)
            histories, state = self.histories[name], states.get(name)
            matching = {each for each in histories if each[0] == state}
            if not matching:
                yield f"{name} is {state}; expected one of { {each[0] for each in histories} }"
            self.histories[name] = matching or {(state, frozenset())}
