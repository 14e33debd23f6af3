"""read-only-content: a server that must copy titles and cannot write is not ready, and counts the
titles that it fails to copy. With --control, its directory is writable.
"""

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.waiting import poll_until, wait_until

READ_ONLY_SCRIPT = 'mount --bind "$0" "$0" && mount -o remount,bind,ro "$0" && exec "$@"'


def check_report() -> tuple[bool, str]:
    cluster = Cluster(shard_count=1, serving_thread_count=1)
    cluster.start_trackers(1)
    cluster.start_server(1)
    server = cluster.add_server(2, copied_titles=["*"])
    if not IS_CONTROL:
        directory = server.content_directory
        server.prefix = ["unshare", "--mount", "sh", "-c", READ_ONLY_SCRIPT, directory]
    server.start_process()
    content = cluster.publish_title("film", 100_000)
    wait_until(lambda: server.fetch_metrics().get("sowatch_server_registered"), "the server")

    def count_failures() -> float:
        return server.fetch_metrics().get("sowatch_server_failed_titles", 0)

    poll_until(lambda: server.has_title_file(content), 20, 1)
    poll_until(lambda: not count_failures(), 5, 1)
    result = (server.is_ready(), count_failures())
    return result == ((True, 0) if IS_CONTROL else (False, 1)), f"ready, failed titles: {result}"


run_test(check_report, seconds=50, cores=0.5)
