"""Random writes, losses and decisions on many names, with followers that stop and return.

After each decision, every acknowledged write must be present, or have been reported as a conflict
or discarded. No withdrawal may end by an import, no content may be destroyed unless its name was
deleted, and the followers must deliver what the trackers' catalogue says. With --control, the
trackers lose nothing.
"""

import collections
import json
import random
import shutil
import time
from pathlib import Path

from harness.content import write_random_file
from harness.script import IS_CONTROL, argument_parser, run_test
from harness.server import fetch_title_resource
from harness.waiting import log_message, poll_until
from topology import restore_trackers, start_cluster, start_services, stop_services

argument_parser.add_argument("--seed", type=int, default=1)
argument_parser.add_argument("--round-count", type=int, default=3)
argument_parser.add_argument("--shared", action="store_true")
OPTIONS = argument_parser.parse_args()
NAMES = [f"title-{number}" for number in range(60)]
EDITIONS = (1, 2, 3)
POLL_SECONDS = 7


def remove_later_backups(backups, backup):
    end_index = backups.index(backup) + 1
    del backups[end_index:]


class History:
    def __init__(self):
        self.random = random.Random(OPTIONS.seed)
        self.cluster = start_cluster()
        self.tracker = self.cluster.trackers[1]
        settings = {"content_directory": "content"} if OPTIONS.shared else {}
        self.servers = [
            self.cluster.add_server(each, copied_titles=["*"], **settings) for each in (1, 2)
        ]
        self.account = self.cluster.add_account_service()
        self.followers = [*self.servers, self.account]
        start_services(*self.followers)
        self.contents = {
            (name, edition): write_random_file(f"source/{name}-{edition}", 5_000 + edition)
            for name in NAMES
            for edition in EDITIONS
        }
        self.expected_states = dict.fromkeys(NAMES)
        self.kept_contents = set()
        self.events = collections.defaultdict(list)
        self.failures = []

    def record_event(self, text, names=NAMES):
        for name in names:
            self.events[name].append(text)

    def record_failure(self, name, text):
        self.failures.append(text)
        records = [each for each in self.tracker.list_records() if each[1] == name]
        log_message(f"FAILURE {name}: {text}; {records}; {self.events[name]}")

    def fetch_states(self):
        """Returns (edition, state) of each name's current title, or None."""
        states = dict.fromkeys(NAMES)
        for record in self.tracker.require_response("GET", "/v1/catalogue/records"):
            if record["state"] != "deleted" and not record["deletion_epoch_second"]:
                edition = record["entry"]["title"]["byte_count"] - 5_000
                states[record["entry"]["name"]] = (edition, record["state"])
        return states

    def list_stored_contents(self):
        tails = {
            path.read_bytes()[-100:]
            for server in self.servers
            for path in server.content_directory.glob("*.title*")
        }
        return {key for key, content in self.contents.items() if content[-100:] in tails}

    def run_writes(self, share):
        names = [name for name in NAMES if self.random.random() < share]
        actions = {
            name: self.random.choice([*EDITIONS, 1, "withdraw", "undo", "delete"]) for name in names
        }
        written = set()
        for name, action in actions.items():
            if action not in EDITIONS:
                path = "titles" if action == "delete" else "policy/withdrawn-titles"
                method = "PUT" if action == "withdraw" else "DELETE"
                if self.tracker.call_api(method, f"/v1/{path}/{name}")[0] == 200:
                    written.add(name)
                if action == "delete":
                    self.kept_contents -= {(name, edition) for edition in EDITIONS}
        published = [name for name in names if actions[name] in EDITIONS]
        shutil.rmtree("library", ignore_errors=True)
        Path("library").mkdir()
        for name in published:
            shutil.copy(f"source/{name}-{actions[name]}", f"library/{name}")
        running_servers = [each for each in self.servers if each.is_running()]
        directory = self.random.choice(running_servers or self.servers[:1]).content_directory
        options = ["--replace", "--bitrate", 4, "--content-directory", directory]
        result = self.cluster.run_sowatch("publish", "--each", "library", *options, check=False)
        if result.returncode == 0:
            self.kept_contents |= {(name, actions[name]) for name in published}
        states = self.fetch_states()
        if "has diverged" not in result.stderr:
            written |= {name for name in published if (states[name] or [0])[0] == actions[name]}
        for name in written:
            self.record_event(actions[name], [name])
            if actions[name] == "withdraw":
                edition = (self.expected_states[name] or states[name] or [0])[0]
                self.expected_states[name] = (edition, "withdrawn")
            else:
                self.expected_states[name] = states[name]

    def fetch_delivered_edition(self, name):
        status, descriptor = self.account.fetch_descriptor(name)
        if status != 200:
            return f"status {status}"
        for server in descriptor["servers"]:
            status, body = fetch_title_resource(server["endpoint"], descriptor, "pieces/0")
            if status == 200:
                editions = [each for each in EDITIONS if self.contents[name, each] == body]
                return editions[0] if editions else "wrong content"
        return f"server status {status}"

    def check_divergence(self):
        for name, expected in self.expected_states.items():
            if not expected or expected[1] == "withdrawn":
                delivered = self.fetch_delivered_edition(name)
                if not str(delivered).startswith(("status", "server status")):
                    self.record_failure(name, f"diverged: plays {delivered}, expected {expected}")

    def resolve_divergence(self):
        action = self.random.choice(["import", "import", "discard"])
        previous_states = self.fetch_states()
        titles = json.loads(self.cluster.run_sowatch("catalogue", action, "--json").stdout)
        conflicts = {title["name"]: title for title in titles if title["conflicts"]}
        self.record_event(action.upper())
        for name, title in conflicts.items():
            self.record_event(str(title["conflicts"] + title["commands"]), [name])
        states = self.fetch_states()
        for name, expected in self.expected_states.items():
            state = states[name]
            if action == "discard":
                is_correct = state == previous_states[name]
            elif name in conflicts:
                is_correct = not (expected and state and expected[1] == "withdrawn" != state[1])
            else:
                is_correct = state == expected
            if not is_correct:
                self.record_failure(name, f"{action}: {state}, expected {expected}")
        self.expected_states = states

    def check_convergence(self):
        time.sleep(20)
        stored = self.list_stored_contents()
        for name, edition in self.kept_contents - stored:
            self.record_failure(name, f"edition {edition} is destroyed")
        self.kept_contents &= stored
        for title in self.tracker.require_response("GET", "/v1/catalogue/divergence"):
            self.record_failure(title["name"], f"still diverged: {title}")
        for name, state in self.expected_states.items():
            is_available = state and state[1] == "available"
            if is_available and (name, state[0]) not in stored:
                continue

            def is_correct(name=name, state=state, is_available=is_available):
                delivered = self.fetch_delivered_edition(name)
                if is_available:
                    return delivered == state[0]
                return delivered in ("status 404", "status 410")

            if not poll_until(is_correct, 12, 2):
                delivered = self.fetch_delivered_edition(name)
                self.record_failure(name, f"resolved: {delivered}, expected {state}")

    def run_round(self, number, backups):
        self.run_writes(0.7)
        self.cluster.run_sowatch("backup", f"backup-{number}.zip")
        self.record_event(f"BACKUP {number}")
        backups.append(f"backup-{number}.zip")
        self.run_writes(0.5)
        time.sleep(POLL_SECONDS)
        if self.random.random() < 0.5:
            self.servers[1].stop_process()
            self.record_event("STOP server 2")
        self.run_writes(0.5)
        self.run_writes(0.5)
        time.sleep(2 * POLL_SECONDS)
        stop_services(*(each for each in self.followers if self.random.random() < 0.8))
        backup = self.random.choice([backups[-1], *backups])
        remove_later_backups(backups, backup)
        if not IS_CONTROL:
            restore_trackers(self.cluster, backup)
        self.record_event(f"RESTORE {backup}")
        self.run_writes(0.3)
        self.run_writes(0.2)
        start_services(*(each for each in self.followers[::2] if not each.is_running()))
        time.sleep(2 * POLL_SECONDS)
        self.run_writes(0.5)
        time.sleep(POLL_SECONDS)
        if self.random.random() < 0.4 and not IS_CONTROL:
            backup = self.random.choice(backups)
            remove_later_backups(backups, backup)
            restore_trackers(self.cluster, backup)
            self.record_event(f"RESTORE {backup}")
            time.sleep(2 * POLL_SECONDS)
        self.check_divergence()
        self.resolve_divergence()
        if not self.servers[1].is_running():
            start_services(self.servers[1])
            time.sleep(POLL_SECONDS)
            # Only this server may still have the write id of a repeated publication.
            self.cluster.run_sowatch("catalogue", "discard")
        self.check_convergence()


def check_histories():
    history = History()
    backups = [None]
    for number in range(OPTIONS.round_count):
        history.run_round(number, backups)
    return not history.failures, f"failures: {collections.Counter(history.failures)}"


run_test(check_histories, seconds=400, cores=1)
