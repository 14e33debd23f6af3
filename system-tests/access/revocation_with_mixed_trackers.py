"""Revocations and undos work at each step of an upgrade from the latest release."""

import signal

from harness.builds import BUILD, LATEST_RELEASE
from harness.cluster import Cluster
from harness.identity_provider import IdentityProvider
from harness.script import run_test
from harness.waiting import poll_until
from topology import TITLE, User


def check_upgrade() -> tuple[bool, str]:
    provider = IdentityProvider()
    cluster = Cluster(shard_count=1, serving_thread_count=1, build=LATEST_RELEASE)
    trackers = cluster.start_trackers()
    cluster.start_followers(1, {"drain_seconds": 1}, login=provider.login)
    cluster.publish_title(TITLE, 1_000_000)
    user, revoked_user = User(cluster, provider, "alice"), User(cluster, provider, "bob")
    cluster.run_sowatch("subject", "revoke", "bob")
    server, problems = cluster.servers[1], []

    def probe_processes(each: User) -> set[bool | None]:
        return {each.probe_account(cluster.account), each.probe_server(server), each.probe_shard()}

    for services in [trackers[:1], [server, cluster.account], trackers[1:2], trackers[2:]]:
        for service in services:
            service.stop_process(signal.SIGTERM)
            service.build = BUILD
            service.start_process()
            service.wait_until_ready()
        cluster.wait_until_ready()
        for options, is_granted in [((), False), (("--undo",), True)]:
            cluster.run_sowatch(
                "subject", "revoke", "alice", *options, build=BUILD, trackers=trackers[:1]
            )
            if not poll_until(lambda: probe_processes(user) == {is_granted}, 60):
                problems.append(f"{service.name} {options}: {probe_processes(user)}")
        if True in probe_processes(revoked_user):
            problems.append(f"{service.name}: an earlier revocation has ended")
    problems += cluster.require_status()["catalogue"]["unconfirmed_followers"]
    return not problems, f"problems: {problems}"


run_test(check_upgrade, seconds=200, cores=1)
