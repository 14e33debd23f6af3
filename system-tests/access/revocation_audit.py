"""Confirmed revocations bind every process within 60 s, and survive each fault and each loss.

An operator revokes a subject every few seconds, and undoes every third revocation. Probes record
the answers that each subject gets from two servers, two account services and the shard. The variant
`losses` restores a backup and rolls all disks back, `rotation` restores a backup from before a key
rotation, and `recovery` replaces a tracker and then recovers from one that was cut off.
With --control, there are no faults.
"""

import collections
import functools
import itertools
import json
import math
import random
import shutil
import signal
import threading
import time
from pathlib import Path

from harness.cluster import KEY_FILE
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.tracker import OPERATOR_CREDENTIAL_FILE
from harness.waiting import log_message, poll_until, read_clock, require_condition
from topology import TITLE, User, start_cluster

BINDING_SECONDS = 60
SUBJECT_COUNT = 60
WRITE_INTERVAL_S = 3
PROBE_INTERVAL_S = 0.15

Answer = collections.namedtuple("Answer", "process subject sent_s received_s is_granted")


class Operator(threading.Thread):
    """Its dictionaries have a time for each subject."""

    def __init__(self, cluster, subjects):
        super().__init__(daemon=True)
        self.cluster, self.subjects = cluster, subjects
        self.attempted, self.confirmed, self.stored = {}, {}, {}
        self.undo_attempted, self.undone = {}, {}
        self.is_done = threading.Event()

    def send_write(self, method, subject):
        while True:
            tracker = random.choice(list(self.cluster.trackers.values()))
            path = f"/v1/revocations/subjects/{subject}"
            status, result = tracker.call_api(method, path, timeout_s=3)
            if status == 200:
                return tracker, result["sequence"]
            time.sleep(0.3)

    def revoke_subject(self, subject):
        self.attempted[subject] = read_clock()
        tracker, sequence = self.send_write("PUT", subject)
        self.confirmed[subject] = read_clock()

        def is_stored():
            status = tracker.fetch_json("/v1/revocations", timeout_s=2)
            return (
                status and subject in status["subjects"] and status["stored_sequence"] >= sequence
            )

        if poll_until(is_stored, 8):
            self.stored[subject] = read_clock()

    def run(self):
        for index, subject in enumerate(self.subjects):
            if self.is_done.wait(WRITE_INTERVAL_S):
                return
            self.revoke_subject(subject)
            if index % 3 == 2:
                earlier = self.subjects[index - 2]
                self.undo_attempted[earlier] = read_clock()
                self.send_write("DELETE", earlier)
                self.undone[earlier] = read_clock()


def record_answers(answers, process, probe, users):
    for user in itertools.cycle(users):
        sent_s, is_granted = read_clock(), probe(user)
        if is_granted is not None:
            answers.append(Answer(process, user.subject, sent_s, read_clock(), is_granted))
        time.sleep(PROBE_INTERVAL_S)


def restart_services(services, while_stopped=lambda: None):
    for service in services:
        service.stop_process()
    while_stopped()
    for service in services:
        service.start_process()


def inject_faults(cluster):
    """Tracker 1 is cut off first, since followers poll it until it fails."""
    trackers = list(cluster.trackers.values())
    partition = cluster.partition_trackers(trackers[0])
    time.sleep(BINDING_SECONDS + 20)
    partition.reconnect_trackers()
    cluster.wait_until_ready()
    restart_services([cluster.wait_for_leader()], lambda: time.sleep(10))
    cluster.wait_until_ready()
    leader = cluster.wait_for_leader()
    leader.send_signal(signal.SIGSTOP)
    time.sleep(25)
    leader.send_signal(signal.SIGCONT)
    cluster.wait_until_ready()
    leader = cluster.wait_for_leader()
    restart_services([leader], leader.erase_data)
    cluster.wait_until_ready()
    followers = [cluster.servers[1], cluster.account]
    restart_services(trackers, lambda: (restart_services(followers), time.sleep(15)))
    cluster.wait_until_ready()


def inject_losses(cluster, losses):
    """Appends (time of the copy, end of the recovery) to `losses`."""
    trackers = list(cluster.trackers.values())
    time.sleep(15)
    copy_s = read_clock()
    cluster.run_sowatch("backup", "backup.zip")
    time.sleep(30)
    cluster.destroy_trackers()
    restart_services([cluster.servers[1], cluster.account])
    cluster.found_cluster("backup.zip")
    losses.append((copy_s, read_clock()))
    time.sleep(25)

    def copy_disks(source_name, target_name):
        for tracker in trackers:
            shutil.rmtree(tracker.disk_directory / target_name, ignore_errors=True)
            shutil.copytree(*(tracker.disk_directory / each for each in (source_name, target_name)))

    copy_s = read_clock()
    restart_services(trackers, lambda: copy_disks("data", "copy"))
    cluster.wait_until_ready()
    time.sleep(30)
    restart_services(trackers, lambda: copy_disks("copy", "data"))
    cluster.wait_until_ready()
    losses.append((copy_s, read_clock()))


def inject_rotation(cluster, losses, users):
    def run_key_command(*arguments):
        cluster.run_sowatch(*arguments, "--key-file", KEY_FILE)

    time.sleep(15)
    copy_s = read_clock()
    cluster.run_sowatch("backup", "backup.zip")
    time.sleep(20)
    for step in (["add"], ["activate", 2], ["remove", 1]):
        run_key_command("keys", *step)
        for tracker in cluster.trackers.values():
            tracker.install_file(KEY_FILE)
        time.sleep(6)
        run_key_command("keys", "access", "--output", "access.keys")
        for server in cluster.servers.values():
            server.install_file("access.keys")
        run_key_command("keys", "account", "--output", "account.keys")
        for account in cluster.account_services:
            account.install_file("account.keys")
        time.sleep(6)
        if step[0] == "activate":
            run_key_command("token", "operator", "--output", OPERATOR_CREDENTIAL_FILE)
            for server_id, server in cluster.servers.items():
                credential_file = server.config["credential_file"]
                run_key_command("token", "server", "--id", server_id, "--output", credential_file)
                server.install_file(credential_file)
            for user in users:
                user.reissue_credential()
            time.sleep(6)
    cluster.destroy_trackers()
    restart_services([cluster.servers[1], cluster.account])
    cluster.found_cluster("backup.zip")
    losses.append((copy_s, read_clock()))


def inject_recovery(cluster, losses):
    time.sleep(10)
    cluster.add_tracker(4, (1, 2, 3)).start_process()
    cluster.wait_until_stable()
    cluster.run_sowatch("node", "remove", 1)
    cluster.wait_until_stable((2, 3, 4))
    cluster.trackers.pop(1).destroy_node()
    copy_s = read_clock()
    partition = cluster.partition_trackers(cluster.trackers[2])
    time.sleep(40)
    for node_id in (3, 4):
        cluster.trackers.pop(node_id).destroy_node()
    partition.reconnect_trackers()
    restart_services([cluster.servers[1], cluster.account])
    time.sleep(10)
    cluster.run_sowatch("node", "recover", 3, 4, "--accept-data-loss")
    cluster.wait_until_ready()
    losses.append((copy_s, read_clock()))
    for node_id in (5, 6):
        cluster.add_tracker(node_id, [2]).start_process()
    cluster.wait_until_stable()


def find_violation(answer, operator, losses, refused_pairs):
    subject = answer.subject
    confirmed_s = operator.confirmed.get(subject, math.inf)
    undone_s = operator.undone.get(subject, math.inf)

    def find_loss_end(write_s):
        return max((end_s for copy_s, end_s in losses if copy_s <= write_s <= end_s), default=0)

    if not answer.is_granted:
        if answer.received_s < operator.attempted.get(subject, math.inf):
            return "refuses a subject that was not revoked"
        if answer.sent_s > undone_s + BINDING_SECONDS and not find_loss_end(undone_s):
            return "refuses after an undo"
    elif answer.received_s < operator.undo_attempted.get(subject, math.inf):
        if find_loss_end(confirmed_s) and subject not in operator.stored:
            return None
        if answer.sent_s > max(confirmed_s, find_loss_end(confirmed_s)) + BINDING_SECONDS:
            return "grants a revoked subject"
        is_follower = answer.process != "shard"
        if is_follower and refused_pairs.get((answer.process, subject), math.inf) < answer.sent_s:
            return "has forgotten a revocation"
    return None


def check_revocations():
    cluster, provider = start_cluster(server_count=2)
    cluster.start_account_service(login=provider.login)
    cluster.publish_title(TITLE, 20_000, "--bitrate", 1)
    users = [User(cluster, provider, f"user-{index}") for index in range(SUBJECT_COUNT)]
    probes = {"shard": User.probe_shard}
    for account in cluster.account_services:
        probes[account.name] = functools.partial(User.probe_account, account=account)
    for server in cluster.servers.values():
        probes[server.name] = functools.partial(User.probe_server, server=server)
    answers, losses = [], []
    for process, probe in probes.items():
        arguments = (answers, process, probe, users)
        threading.Thread(target=record_answers, args=arguments, daemon=True).start()
    operator = Operator(cluster, [user.subject for user in users[:-3]])
    operator.start()
    if IS_CONTROL:
        time.sleep(BINDING_SECONDS)
    elif VARIANT == "losses":
        inject_losses(cluster, losses)
    elif VARIANT == "rotation":
        inject_rotation(cluster, losses, users)
    elif VARIANT == "recovery":
        inject_recovery(cluster, losses)
    else:
        inject_faults(cluster)
    operator.is_done.set()
    operator.join()
    end_s = read_clock() + BINDING_SECONDS
    time.sleep(BINDING_SECONDS + 20)

    history = list(answers)
    Path("history.jsonl").write_text("".join(f"{json.dumps(each)}\n" for each in history))
    log_message(f"losses: {losses}; revoked: {operator.confirmed}; undone: {operator.undone}")
    for process in probes:
        verdicts = {a.is_granted for a in history if a.process == process and a.sent_s > end_s}
        require_condition(verdicts == {True, False}, f"{process} last answered only {verdicts}")
    violations, refused_pairs, delays = collections.Counter(), {}, [0]
    for answer in history:
        if violation := find_violation(answer, operator, losses, refused_pairs):
            log_message(f"{violation}: {answer}")
            violations[f"{answer.process} {violation}"] += 1
        if not answer.is_granted:
            refused_pairs.setdefault((answer.process, answer.subject), answer.received_s)
        elif answer.subject in operator.confirmed.keys() - operator.undo_attempted.keys():
            delays.append(answer.sent_s - operator.confirmed[answer.subject])
    return not violations, (
        f"{len(operator.confirmed)} revocations, {len(operator.undone)} undos,"
        f" {len(history)} answers; last grant {max(delays):.0f} s after a revocation;"
        f" violations: {dict(violations)}"
    )


run_test(check_revocations, seconds=300, cores=2, variants=("losses", "rotation", "recovery"))
