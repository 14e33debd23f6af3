"""The commands that an import prints restore a lost HLS title, when run in the content directory.

Its name needs quoting, and the trackers have another title of that name. With --control, the
trackers lose nothing.
"""

import shlex
import time
from pathlib import Path

from harness.content import write_random_file
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until
from topology import (
    BACKUP_FILE,
    restore_trackers,
    run_catalogue_command,
    start_cluster,
    start_services,
    stop_services,
    wait_for_report,
)

NAME = "-Bob's s\u00e9ries/1 $HOME"
PLAYLIST = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXTINF:4,\n1.ts\n#EXT-X-ENDLIST\n"


def publish_edition(cluster, edition):
    segments = [write_random_file(f"{edition}/{index}.ts", 200_000) for index in (0, 1)]
    Path(edition, "index.m3u8").write_text(PLAYLIST)
    cluster.run_sowatch("publish", edition, f"--name={NAME}")
    return segments[1]


def check_commands():
    cluster = start_cluster()
    server, account = cluster.start_server(), cluster.start_account_service()
    cluster.run_sowatch("backup", BACKUP_FILE)
    segment = publish_edition(cluster, "lost")
    time.sleep(7)
    if not IS_CONTROL:
        stop_services(server, account)
        restore_trackers(cluster)
        publish_edition(cluster, "later")
        start_services(server, account)
        wait_for_report(cluster, NAME, 2)
        print(cluster.run_sowatch("catalogue", "diff").stdout)
        for command in run_catalogue_command(cluster, "import")[NAME]["commands"]:
            *arguments, file_name = shlex.split(command)[1:]
            file = server.content_directory / file_name
            poll_until(file.exists, 10)  # The server renames it after its next poll.
            cluster.run_sowatch(*arguments, file, check=False)
    time.sleep(12)
    played = cluster.read_title(NAME, "1.ts")
    return played == segment, f"a viewer gets the lost edition: {played == segment}"


run_test(check_commands, seconds=70, cores=0.5)
