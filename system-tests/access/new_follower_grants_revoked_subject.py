"""first-revocation-poll: a follower without a stored copy must not grant a revoked subject.

An account service and a server start while the tracker is down, as new containers can. With
--control, they keep their copies.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import read_clock, require_condition, wait_until
from topology import TITLE, User, start_cluster

ROUND_COUNT = 3


def check_grants():
    cluster, provider = start_cluster(tracker_count=1)
    tracker, account, server = cluster.trackers[1], cluster.account, cluster.servers[1]
    cluster.publish_title(TITLE, 20_000, "--bitrate", 1)
    user = User(cluster, provider, "alice")
    cluster.run_sowatch("subject", "revoke", "alice")
    time.sleep(60)
    probes = {
        "account": lambda: user.probe_account(account),
        "server": lambda: user.probe_server(server),
    }
    grant_times = {name: [] for name in probes}
    for _ in range(ROUND_COUNT):
        cluster.stop_processes()
        if not IS_CONTROL:
            files = [*account.directory.glob(".*"), *server.content_directory.glob(".catalogue*")]
            require_condition(files, "no stored copy was found")
            for file in files:
                file.unlink()
        account.start_process()
        server.start_process()
        wait_until(account.is_alive, "the account service")
        tracker.start_process()
        wait_until(tracker.is_alive, "the tracker")
        pending = dict(probes)

        def probe_processes():
            for name, probe in list(pending.items()):
                verdict = probe()
                if verdict:
                    grant_times[name].append(round(read_clock(), 1))
                elif verdict is not None:
                    del pending[name]
            return not pending

        wait_until(probe_processes, "refusals", interval_s=0.1)
    return not any(grant_times.values()), f"times of grants: {grant_times}"


run_test(check_grants, seconds=130, cores=1)
