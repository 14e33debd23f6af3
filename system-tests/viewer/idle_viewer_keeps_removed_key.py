"""viewer-11: a running viewer with no open title can open one after its key has been removed.

A Java program starts a viewer, as an application does at its launch. The operator rotates the keys
as the runbook says for a leak. The program then calls `openTitle` every 5 s, which must succeed
within about 3 minutes. With --control the old key is not removed.
"""

import time
from pathlib import Path

from harness.cluster import KEY_FILE
from harness.drivers import require_exit_status, start_driver
from harness.player import read_body
from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, wait_until
from topology import publish_title, start_cluster

TIMEOUT_S = 240


def run_key_commands(cluster, *commands):
    for command in commands:
        cluster.run_sowatch(*command.split(), "--key-file", KEY_FILE)
    cluster.trackers[1].install_file(KEY_FILE)
    cluster.account.install_file("account.keys")
    for file_name in ("access.keys", "server-1.credential"):
        cluster.servers[1].install_file(file_name)
    time.sleep(6)  # The processes reload their files.


def check_title_opens():
    cluster = start_cluster()
    content = publish_title(cluster, "film", 100_000)
    program = start_driver("application", "OpenLater", cluster.account.url, "film", TIMEOUT_S)
    wait_until(lambda: "ready" in program.read_output(), "started viewer")
    derivations = ["keys account --output account.keys", "keys access --output access.keys"]
    run_key_commands(cluster, "keys add", *derivations)
    run_key_commands(cluster, "keys activate 2", *derivations)
    run_key_commands(
        cluster,
        "token server --id 1 --output server-1.credential",
        "token operator --output operator.credential",
    )
    if not IS_CONTROL:
        run_key_commands(cluster, "keys remove 1", *derivations)
    if read_body(cluster.start_viewer("film", name="new-viewer"), 0, len(content)) != content:
        raise SetupError("a new viewer cannot play the title after the rotation")
    Path("rotated").touch()
    exit_status = require_exit_status(program, TIMEOUT_S + 60, (0, 10))
    return exit_status == 0, program.read_output().splitlines()[-1]


run_test(check_title_opens, seconds=60, cores=0.5)
