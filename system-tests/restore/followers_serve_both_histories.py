"""reuse-3, reuse-4, runbook-4: servers and account services serve two diverged histories, and no
decision of the operator destroys a title's content.

After a backup, one title is published, one replaced and one withdrawn. The trackers are restored
from the backup, or with `reused` founded empty, and another title then takes the first one's id.
Every title must play as it was last written, also after a restart of the followers. After a
discard, or an import with a conflict, the lost title is published from a server's renamed file,
and the other server must take its own renamed file into use.
With --control, the trackers lose nothing.
"""

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import poll_until, wait_until
from topology import create_cluster, is_divergence_reported, publish_title


def check_both_histories():
    cluster = create_cluster()
    cluster.start_trackers()
    servers = [cluster.start_server(each, copied_titles=["*"]) for each in (1, 2)]
    account = cluster.start_account_service()
    followers = [*servers, account]
    failures = []

    def check_titles(phase, expected_contents):
        """None stands for a title that must not play."""
        for name, expected in expected_contents.items():

            def is_expected(name=name, expected=expected):
                content = cluster.read_title(name)
                return isinstance(content, str) if expected is None else content == expected

            if not poll_until(is_expected, 0 if phase == "diverged" else 30):
                failures.append(f"{name} is wrong when {phase}")

    if VARIANT == "reused":
        lost = publish_title(cluster, "lost")
    first_edition = publish_title(cluster, "edition")
    recalled = publish_title(cluster, "recalled")
    cluster.run_sowatch("backup", "backup.zip")
    if VARIANT != "reused":
        lost = publish_title(cluster, "lost")
    second_edition = publish_title(cluster, "edition", "--replace", file_name="edition-2.bin")
    contents = [lost, first_edition, second_edition, recalled]
    wait_until(lambda: all(servers[1].has_title_file(each) for each in contents), "the copies")
    lost_id = account.wait_for_descriptor("lost", 1)["title"]["id"]
    cluster.run_sowatch("policy", "withdraw-title", "recalled")
    expected = {"lost": lost, "edition": second_edition, "recalled": None}
    check_titles("published", expected)
    if IS_CONTROL:
        return not failures, f"failures: {failures}"

    for follower in followers:
        follower.stop_process()
    cluster.destroy_trackers()
    cluster.found_cluster(None if VARIANT == "reused" else "backup.zip")
    if VARIANT == "reused":
        third = cluster.start_server(3)
        expected["rival"] = publish_title(
            cluster, "rival", "--content-directory", third.content_directory
        )
        wait_until(lambda: (lost_id, "rival", "available") in cluster.list_titles(), "the reuse")
    for _ in range(2):
        for follower in followers:
            follower.stop_process()
            follower.start_process()
        for follower in followers:
            follower.wait_until_ready()
        wait_until(lambda: is_divergence_reported(cluster, "lost"), "the report")
        check_titles("diverged", expected)
    if not all(each.fetch_metrics()["sowatch_server_diverged_records"] for each in servers):
        failures.append("a server's metric shows no divergence")

    print(cluster.run_sowatch("catalogue", "discard" if VARIANT == "discard" else "import").stdout)
    if VARIANT == "discard":
        expected.update(edition=first_edition, recalled=recalled)
    if VARIANT:
        check_titles("resolved", {**expected, "lost": None})
        files = [
            wait_until(
                lambda each=each: next(each.content_directory.glob(f"{lost_id}.*.discarded"), None),
                "a renamed file",
            )
            for each in servers
        ]
        cluster.run_sowatch("publish", files[0], "--name", "lost", "--bitrate", 4)
        if not poll_until(lambda: not files[1].exists(), 30):
            failures.append("the second server did not use its renamed file")
    check_titles("complete", expected)
    if not all(server.has_title_file(each) for server in servers for each in contents):
        failures.append("a file was destroyed")
    if any(each.fetch_metrics()["sowatch_server_diverged_records"] for each in servers):
        failures.append("a server still has diverged records")
    return not failures, f"failures: {failures}"


run_test(check_both_histories, seconds=240, cores=1, variants=("discard", "reused"))
