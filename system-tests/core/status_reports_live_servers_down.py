"""core-9: after `policy drain-cluster`, `sowatch status` shows healthy servers as live.

A map is pushed, and two real servers in different PIDs hold one title. No viewer is watching. The
operator drains the first server's PID. `status` must show one drained and one live server with all
its slots, and exit with 0.

With --control the same server is drained with `policy drain-server`.
"""

import time

from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError
from topology import publish_title, push_map, start_cluster, start_server

SLOT_COUNT = 120


def check_status():
    cluster = start_cluster()
    push_map(
        cluster,
        {
            "east:metro:homes": "127.10.0.0/16",
            "east:metro:servers": "127.11.0.0/16",
            "west:metro:servers": "127.12.0.0/16",
        },
    )
    publish_title(cluster, "film")
    start_server(cluster, 1, "127.11.0.1", SLOT_COUNT)
    start_server(cluster, 2, "127.12.0.1", SLOT_COUNT)
    cluster.servers[1].wait_until_ready()
    cluster.servers[2].wait_until_ready()
    time.sleep(12)
    if cluster.run_sowatch("status", check=False).returncode:
        raise SetupError("status fails before the drain")
    cluster.run_sowatch(
        "policy", *(("drain-server", 1) if IS_CONTROL else ("drain-cluster", "east:metro:servers"))
    )
    time.sleep(10)
    cluster.servers[2].wait_until_ready()
    result = cluster.run_sowatch("status", check=False)
    print(result.stdout, result.stderr)
    server = next(
        server
        for server in cluster.call_api("GET", "/v1/servers")["servers"]
        if server["id"] in (2, "2")
    )
    return (
        result.returncode == 0 and server["state"].lower() == "live",
        f"status exits with {result.returncode}; ready server 2 is shown as {server['state']} with "
        f"{server['slot_count']} of {SLOT_COUNT} slots",
    )


run_test(check_status, seconds=120)
