"""A TLS cluster with a login upgrades from the latest release by CHANGELOG.md's steps, while that
release's viewers play a title on servers and one on an origin.

Three trackers, a server and the account service are upgraded one at a time. Each viewer reads a
piece every 4 s throughout, and must get its bytes within the 30 s that a player buffers. After each
step a new viewer starts each title, and the operator writes with both releases' commands: a title
is published or moved to another origin, and a user is revoked. Whatever was acknowledged must hold
at the end, on every tracker, without a divergence. With --control, nothing is upgraded.
"""

import itertools
import json
import shutil
import signal
import threading
import time

from harness.builds import BUILD, LATEST_RELEASE, Build
from harness.cluster import Cluster
from harness.content import write_random_file
from harness.identity_provider import IdentityProvider
from harness.script import IS_CONTROL, run_test
from harness.service import Service
from harness.viewer import Viewer
from harness.waiting import log_message, poll_until, read_clock
from hosts import ROOT, Nginx

PIECE_BYTES = 2_000_000
PIECE_COUNT = 20
PIECE_SECONDS = 4
BUFFER_SECONDS = 30
CREDENTIAL_SECONDS = 120
NEW_BUILD = LATEST_RELEASE if IS_CONTROL else BUILD
JAVA_OPTIONS = dict.fromkeys(
    ["tracker", "server", "account", "viewer", "command"],
    "-Xms64m -Xmx640m -XX:TieredStopAtLevel=1",
)


class Deployment:
    """The cluster, its acknowledged writes, and what its viewers saw."""

    def __init__(self) -> None:
        self.provider = IdentityProvider()
        self.origin = Nginx("127.0.30.1")
        self.cluster = Cluster(
            uses_tls=True, shard_count=3, build=LATEST_RELEASE, java_options=JAVA_OPTIONS
        )
        self.cluster.start_trackers()
        self.cluster.start_server(1, drain_seconds=1)
        self.cluster.start_account_service(
            credential_seconds=CREDENTIAL_SECONDS, login=self.provider.login
        )
        self.contents: dict[str, bytes] = {}
        self.revoked_subjects: list[str] = []
        self.errors: list[str] = []
        self.read_durations_s: list[float] = []
        self.numbers = itertools.count(1)

    def run_write(self, build: Build, *arguments: object) -> bool:
        result = self.cluster.run_sowatch(*arguments, build=build, check=False)
        log_message(f"{arguments} of {build.directory.name} exits with {result.returncode}")
        return result.returncode == 0

    def publish_url(self, build: Build, name: str, file_name: str) -> bool:
        url = f"{self.origin.url}/{file_name}"
        return self.run_write(build, "publish", url, "--name", name, "--bitrate", 4)

    def add_origin_title(self, build: Build, name: str, byte_count: int = 300_000) -> bool:
        content = write_random_file(ROOT / name, byte_count, name)
        if is_published := self.publish_url(build, name, name):
            self.contents[name] = content
        return is_published

    def make_writes(self, build: Build) -> bool:
        """Returns whether every write was acknowledged."""
        number = next(self.numbers)
        is_published = self.add_origin_title(build, f"title-{number}")
        shutil.copy(ROOT / "moving", ROOT / f"moving-{number}")
        if is_moved := self.publish_url(build, "moving", f"moving-{number}"):
            for file in set(ROOT.glob("moving-*")) - {ROOT / f"moving-{number}"}:
                file.unlink()
        if is_revoked := self.run_write(build, "subject", "revoke", f"user-{number}", "--wait", 0):
            self.revoked_subjects.append(f"user-{number}")
        return is_published and is_moved and is_revoked

    def start_viewer(self, name: str, subject: str, build: Build, *options: object) -> Viewer:
        token_options = self.provider.write_token(subject)
        return self.cluster.start_viewer(name, *token_options, *options, build=build)

    def read_piece(self, viewer: Viewer, name: str, piece_index: int) -> None:
        offset, start_time = piece_index % PIECE_COUNT * PIECE_BYTES, read_clock()
        status, body = viewer.read_range(offset, PIECE_BYTES)
        self.read_durations_s.append(duration_s := read_clock() - start_time)
        if body != self.contents[name][offset:][:PIECE_BYTES] or duration_s > BUFFER_SECONDS:
            self.errors.append(f"{name} at {start_time:.0f} s: {status} after {duration_s:.0f} s")
            log_message(f"{self.errors[-1]}: {body[:200]!r}")

    def play_in_loop(self, viewer: Viewer, name: str, first_piece_index: int) -> None:
        for piece_index in itertools.count(first_piece_index):
            self.read_piece(viewer, name, piece_index)
            time.sleep(PIECE_SECONDS)

    def is_playable(self, name: str, build: Build, subject: str = "") -> bool:
        viewer = self.start_viewer(name, subject or f"viewer-{next(self.numbers)}", build)
        response = viewer.read_range(0, 1_000)
        viewer.stop_process(signal.SIGTERM)
        return response == (206, self.contents[name][:1_000])

    def upgrade_service(self, service: Service) -> None:
        service.stop_process(signal.SIGTERM)
        service.build = NEW_BUILD
        service.start_process()
        service.wait_until_ready()
        self.cluster.wait_until_ready()
        for name in ("on-server", "on-origin"):
            if not poll_until(lambda: self.is_playable(name, LATEST_RELEASE), BUFFER_SECONDS):
                self.errors.append(f"{name} does not start after the upgrade of {service.name}")


def check_upgrade() -> tuple[bool, str]:
    deployment = Deployment()
    cluster, errors = deployment.cluster, deployment.errors
    byte_count = PIECE_COUNT * PIECE_BYTES
    deployment.contents["on-server"] = cluster.publish_title(
        "on-server", byte_count, "--bitrate", 4
    )
    deployment.add_origin_title(LATEST_RELEASE, "on-origin", byte_count)
    deployment.add_origin_title(LATEST_RELEASE, "moving")
    deployment.make_writes(LATEST_RELEASE)
    for index, name in enumerate(["on-server", "on-server", "on-origin", "on-origin"], 1):
        options = ["--cache-mb", 10, "--local-address", f"127.0.1.{index}"]
        viewer = deployment.start_viewer(name, f"audience-{index}", LATEST_RELEASE, *options)
        arguments = (viewer, name, 2 * index)
        threading.Thread(target=deployment.play_in_loop, args=arguments, daemon=True).start()
    cluster.run_sowatch("backup", "backup.zip")

    for tracker, build in zip(
        cluster.trackers.values(), [LATEST_RELEASE, NEW_BUILD, LATEST_RELEASE]
    ):
        deployment.upgrade_service(tracker)
        deployment.make_writes(build)
    for service in (cluster.servers[1], cluster.account):
        if not poll_until(lambda: deployment.make_writes(NEW_BUILD), 60, 2):
            errors.append(f"writes are refused before the upgrade of {service.name}")
        deployment.upgrade_service(service)
    time.sleep(CREDENTIAL_SECONDS + 5)  # Every pass of the latest release expires.

    cluster.build = NEW_BUILD
    for tracker in cluster.trackers.values():
        output = cluster.run_sowatch("subject", "list", "--json", trackers=[tracker]).stdout
        if missing := set(deployment.revoked_subjects) - set(json.loads(output)["subjects"]):
            errors.append(f"{tracker.name} lacks the revocations of {missing}")
    for name, build in itertools.product(deployment.contents, (LATEST_RELEASE, NEW_BUILD)):
        if not deployment.is_playable(name, build):
            errors.append(f"a viewer of {build.directory.name} cannot play {name}")
    for subject in deployment.revoked_subjects:
        if deployment.is_playable("on-server", NEW_BUILD, subject):
            errors.append(f"the revoked {subject} plays")
    if exit_status := cluster.print_status().returncode:
        errors.append(f"status exits with {exit_status}")
    durations_s = deployment.read_durations_s
    figure = f"{len(durations_s)} reads, the slowest {max(durations_s):.1f} s; errors: {errors}"
    return not errors, figure


run_test(check_upgrade, seconds=420, cores=3)
