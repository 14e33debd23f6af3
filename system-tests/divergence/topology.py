"""This area's cluster, and steps that its tests share."""

import json
import threading
import time

from harness.cluster import Cluster
from harness.waiting import log_message, read_clock, wait_until

TITLE_BYTES = 300_000
READ_BYTES = 400_000
BACKUP_FILE = "backup.zip"


class Player(threading.Thread):
    """Reads at about the title's bitrate, and records the outcome of each read."""

    def __init__(self, cluster, name, content):
        super().__init__(daemon=True)
        self.viewer, self.content, self.reads = cluster.start_viewer(name), content, []
        self.start()

    def run(self):
        for offset in range(0, len(self.content), READ_BYTES):
            start_s = read_clock()
            status, body = self.viewer.read_range(offset, READ_BYTES)
            end_offset = offset + READ_BYTES
            is_correct = body == self.content[offset:end_offset]
            self.reads.append((start_s, read_clock() - start_s, is_correct))
            if not is_correct:
                log_message(f"{self.viewer.name}: {status} {body[:100]}")
            time.sleep(0.8)

    def count_failures(self):
        return sum(not is_correct or duration_s > 8 for _, duration_s, is_correct in self.reads)


def start_cluster(tracker_count=1):
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    cluster.start_trackers(tracker_count)
    return cluster


def publish_title(cluster, name, *options, edition=1, byte_count=TITLE_BYTES):
    return cluster.publish_title(
        name, byte_count, "--bitrate", 4, *options, file_name=f"{name}-{edition}.bin"
    )


def restore_trackers(cluster, backup=BACKUP_FILE):
    """Empties every tracker's disk, and founds the cluster again. `backup` may be None."""
    cluster.destroy_trackers()
    cluster.found_cluster(backup)


def stop_services(*services):
    for service in services:
        service.stop_process()


def start_services(*services):
    for service in services:
        service.start_process()
    for service in services:
        service.wait_until_ready()


def wait_for_report(cluster, name, follower_count=1):
    """Waits until `follower_count` followers have reported writes to `name`."""

    def is_reported():
        return any(
            title["name"] == name and len(title["follower_ids"]) >= follower_count
            for title in cluster.call_api("GET", "/v1/catalogue/divergence")
        )

    wait_until(is_reported, f"{follower_count} reports of {name}", interval_s=1)


def run_catalogue_command(cluster, *arguments):
    """Returns the titles that `catalogue diff`, `import` or `discard` lists, by name."""
    titles = json.loads(cluster.run_sowatch("catalogue", *arguments, "--json").stdout)
    log_message(json.dumps(titles[:10], indent=2))
    return {title["name"]: title for title in titles}


def identify_playback(cluster, name, contents, **options):
    """Returns the key of `contents` whose value a new viewer plays, or else the failure."""
    played = cluster.read_title(name, **options)
    labels = [label for label, content in contents.items() if content == played]
    return labels[0] if labels else played if isinstance(played, str) else "unknown content"
