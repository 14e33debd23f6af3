"""restore-4: a TLS cluster upgrades from the previous release by CHANGELOG.md's steps, while that
release's viewers play.

Three trackers, two servers and the account service are upgraded one at a time. Two viewers read a
piece every 4 s throughout, and a new one starts after each step. Each read must return the title's
bytes within the 30 s that a player buffers. With only tracker 1 upgraded, the operator's commands
reach both versions. Afterwards each setting must have the value of its last acknowledged write; a
refused write counts for nothing.
With --control, every command goes to the upgraded tracker.
"""

import itertools
import signal
import threading
import time

from harness.builds import BUILD, PREVIOUS_RELEASE
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until, read_clock
from topology import create_cluster, publish_title, push_generated_map

PIECE_BYTES = 2_000_000
PIECE_COUNT = 20
PIECE_SECONDS = 4
BUFFER_SECONDS = 30
CREDENTIAL_SECONDS = 120
# Each is (whether it goes to the upgraded tracker, policy command, setting, value).
MIXED_VERSION_WRITES = [
    (True, "withdraw-title film", "film", "withdrawn"),
    (True, "withdraw-title film --undo", "film", "available"),
    (False, "withdraw-title film", "film", "withdrawn"),
    (True, "withdraw-title series", "series", "withdrawn"),
    (False, "withdraw-title series --undo", "series", "available"),
    (True, "traversal off", "traversal", "off"),
    (True, "copy-budget 25", "copy_budget_percent", 25),
    (False, "server-price 3", "server_price", 3),
]


class Audience:
    """Viewers of the previous release, whose caches are too small for the title."""

    def __init__(self, cluster, content):
        self.cluster, self.content = cluster, content
        self.errors, self.read_durations_s = [], []
        for index in (1, 2):
            viewer = self.start_viewer("--cache-mb", 10, "--local-address", f"127.0.1.{index}")
            threading.Thread(
                target=self.play_in_loop, args=(viewer, 7 * index), daemon=True
            ).start()

    def start_viewer(self, *options):
        return self.cluster.start_viewer("feature", *options, build=PREVIOUS_RELEASE)

    def read_piece(self, viewer, piece_index):
        offset, start_time = piece_index % PIECE_COUNT * PIECE_BYTES, read_clock()
        status, body = viewer.read_range(offset, PIECE_BYTES)
        duration_s = read_clock() - start_time
        self.read_durations_s.append(duration_s)
        if body != self.content[offset:][:PIECE_BYTES] or duration_s > BUFFER_SECONDS:
            self.errors.append(
                f"{viewer.name} at {start_time:.0f} s: status {status} after {duration_s:.0f} s"
            )
            log_message(f"{self.errors[-1]}: {body[:200]}")

    def play_in_loop(self, viewer, first_piece_index):
        for piece_index in itertools.count(first_piece_index):
            self.read_piece(viewer, piece_index)
            time.sleep(PIECE_SECONDS)

    def check_new_viewer(self):
        viewer = self.start_viewer()
        self.read_piece(viewer, 0)
        viewer.stop_process(signal.SIGTERM)


def upgrade_service(cluster, service, audience):
    service.stop_process(signal.SIGTERM)
    service.build = BUILD
    service.start_process()
    service.wait_until_ready()
    cluster.wait_until_ready()
    audience.check_new_viewer()


def fill_cluster(cluster):
    """Returns the titles' contents by name."""
    contents = {
        name: publish_title(cluster, name)
        for name in ("film", "series", "trailer", "banned", "remake")
    }
    contents["remake"] = publish_title(cluster, "remake", "--replace", file_name="remake-2.bin")
    contents["feature"] = publish_title(cluster, "feature", byte_count=PIECE_COUNT * PIECE_BYTES)
    for name in contents:
        cluster.account.wait_for_descriptor(name, server_count=2)
    cluster.run_sowatch("policy", "withdraw-title", "banned")
    push_generated_map(cluster)
    return contents


def read_settings(tracker):
    """Returns the policy, the cost map, and the state of each name's latest title."""
    policy = tracker.require_response("GET", "/v1/policy")
    withdrawn_ids = policy.pop("withdrawn_title_ids")
    return {
        **policy,
        **{
            name: state if (title_id in withdrawn_ids) == (state == "withdrawn") else "inconsistent"
            for title_id, name, state in tracker.list_records()
        },
        "cost map": tracker.require_response("GET", "/alto/cost-map")["cost-map"],
    }


def check_upgrade():
    cluster = create_cluster(uses_tls=True, build=PREVIOUS_RELEASE)
    trackers = cluster.start_trackers()
    servers = [
        cluster.start_server(1, drain_seconds=1),
        cluster.start_server(2, drain_seconds=1, copied_titles=["*"]),
    ]
    account = cluster.start_account_service(credential_seconds=CREDENTIAL_SECONDS)
    contents = fill_cluster(cluster)
    expected = read_settings(trackers[0])
    audience = Audience(cluster, contents["feature"])
    cluster.run_sowatch("backup", "backup.zip")

    upgrade_service(cluster, trackers[0], audience)
    cluster.build = BUILD
    for is_upgraded, command, key, value in MIXED_VERSION_WRITES:
        tracker = trackers[0 if is_upgraded or IS_CONTROL else 1]
        if (
            cluster.run_sowatch(
                "policy", *command.split(), trackers=[tracker], check=False
            ).returncode
            == 0
        ):
            expected[key] = value
    for tracker in trackers[1:]:
        upgrade_service(cluster, tracker, audience)

    # Writes resume before the servers and the account service are upgraded.
    withdrawal = ("policy", "withdraw-title", "trailer")
    if not poll_until(lambda: cluster.run_sowatch(*withdrawal, check=False).returncode == 0, 60, 2):
        return False, "the upgraded trackers accept no write within 60 s"
    expected["trailer"] = "withdrawn"
    for service in (*servers, account):
        upgrade_service(cluster, service, audience)
    contents["premiere"], expected["premiere"] = publish_title(cluster, "premiere"), "available"
    time.sleep(CREDENTIAL_SECONDS + 5)  # Every pass of the previous release expires.

    errors = []
    for tracker in trackers:
        actual = read_settings(tracker)
        errors += [
            f"{key} differs on {tracker.name}"
            for key, value in expected.items()
            if actual.get(key) != value
        ]
    for name, content in contents.items():
        errors += [
            f"{server.name} has no file of {name}"
            for server in servers
            if not server.has_title_file(content)
        ]
        for build in (PREVIOUS_RELEASE, BUILD):
            if (cluster.read_title(name, build=build) == content) != (
                expected[name] == "available"
            ):
                errors.append(
                    f"a viewer of {build.directory.name} contradicts {name} being {expected[name]}"
                )
    if exit_status := cluster.print_status().returncode:
        errors.append(f"status exits with {exit_status}")
    figure = (
        f"{len(audience.errors)} of {len(audience.read_durations_s)} reads failed"
        f" {audience.errors[:3]}, and the slowest took {max(audience.read_durations_s):.1f} s;"
        f" errors after the upgrade: {errors}"
    )
    return not errors and not audience.errors, figure


run_test(check_upgrade, seconds=330, cores=2)
