"""drill-policy: a server from a test cluster must not change production's policy.

Production acknowledges `peers on` and `rollout 50`. Its backup is restored as a test cluster with
the same keys, on which the operator tries `peers off` and `rollout 0`. That cluster's server then
joins production, which has lost nothing. In the variant other_cluster_id, the test cluster has
another `cluster_id`, and was founded empty before production.
With --control, the server's directory is emptied first.
"""

import time

from harness.script import IS_CONTROL, VARIANT, run_test
from topology import create_cluster

POLL_SECONDS = 12


def check_policy() -> tuple[bool, str]:
    has_other_id = VARIANT == "other_cluster_id"
    settings = {"cluster_id": "drill"} if has_other_id else {}
    drill = create_cluster("drill-", shard_count=1, tracker_network="127.0.11", **settings)
    drill.add_trackers(1)
    if has_other_id:
        drill.found_cluster()
    production = create_cluster(shard_count=1)
    production.start_trackers(1)
    production.run_sowatch("policy", "peers", "on")
    production.run_sowatch("policy", "rollout", 50)
    expected = production.call_api("GET", "/v1/policy")["peers"]
    if not has_other_id:
        production.run_sowatch("backup", "backup.zip")
        drill.found_cluster("backup.zip")

    drill_server = drill.start_server()
    drill.run_sowatch("policy", "peers", "off")
    drill.run_sowatch("policy", "rollout", 0)
    time.sleep(POLL_SECONDS)
    drill.stop_processes()

    directory = "empty-content" if IS_CONTROL else drill_server.content_directory
    production.start_server(content_directory=directory)
    time.sleep(POLL_SECONDS)
    actual = production.call_api("GET", "/v1/policy")["peers"]
    warnings = production.require_status()["warnings"]
    return actual == expected, f"production had {expected}, and has {actual}; warnings: {warnings}"


run_test(check_policy, seconds=70, cores=1, variants=("other_cluster_id",))
