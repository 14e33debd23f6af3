"""`policy peers`, `policy rollout` and `subject revoke` are refused while a tracker runs the
previous release. A viewer plays through the upgrade and the switch to a login, and stops when its
subject is revoked.
"""

import json
import signal
import time

from harness.builds import BUILD, PREVIOUS_RELEASE
from harness.cluster import Cluster
from harness.identity_provider import IdentityProvider
from harness.script import run_test
from harness.waiting import poll_until

PIECE_BYTES = 500_000


def upgrade_service(service):
    service.stop_process(signal.SIGTERM)
    service.build = BUILD
    service.start_process()
    service.wait_until_ready()


def check_upgrade():
    provider = IdentityProvider()
    cluster = Cluster(shard_count=1, build=PREVIOUS_RELEASE)
    trackers = cluster.start_trackers()
    cluster.start_followers(1, {"drain_seconds": 1}, credential_seconds=120)
    content = cluster.publish_title(
        "film", 400 * PIECE_BYTES, "--bitrate", 1, "--piece-bytes", PIECE_BYTES
    )
    cluster.run_sowatch("policy", "server-price", 3)
    cluster.account.wait_for_descriptor("film")
    viewer = cluster.start_viewer("film", *provider.write_token("alice"), build=BUILD)
    offsets, problems = iter(range(0, len(content), 20 * PIECE_BYTES)), []

    def read_piece(step):
        offset = next(offsets)
        if (response := viewer.read_range(offset, 100, timeout_s=20)) != (
            206,
            content[offset:][:100],
        ):
            problems.append(f"{step}: the viewer gets {response}")

    def run_command(*arguments, **options):
        return cluster.run_sowatch(*arguments, build=BUILD, **options)

    for tracker in trackers[:2]:
        upgrade_service(tracker)
        cluster.wait_until_ready()
        for command in ("policy peers off", "policy rollout 5", "subject revoke bob"):
            if not run_command(*command.split(), check=False).returncode:
                problems.append(f"`{command}` is confirmed beside an earlier tracker")
        read_piece(tracker.name)
    upgrade_service(trackers[2])
    cluster.wait_until_ready()
    run_command("policy", "rollout", 5)
    cluster.run_sowatch("policy", "traversal", "off", check=False)
    policy = json.loads(run_command("policy", "show", "--json").stdout)
    if (policy["server_price"], policy["peers"]["rollout_percent"]) != (3, 5):
        problems.append(f"the policy is {policy}")
    if "confirmed storing" not in run_command("subject", "revoke", "bob").stderr:
        problems.append("`subject revoke` does not warn while no follower can store it")
    read_piece("all trackers")
    upgrade_service(cluster.servers[1])
    upgrade_service(cluster.account)
    read_piece("all followers")
    cluster.account.config["login"] = provider.login
    upgrade_service(cluster.account)
    for _ in range(7):
        time.sleep(20)
        read_piece("the login")
    if cluster.start_viewer("film", *provider.write_token("bob"), build=BUILD).url:
        problems.append("a subject that was revoked before the login opens the title")
    run_command("subject", "revoke", "alice")
    if not poll_until(lambda: viewer.read_range(0, 100)[0] == 403, 60):
        problems.append("the viewer plays after its revocation")
    return not problems, f"problems: {problems}"


run_test(check_upgrade, seconds=300, cores=1)
