"""A rollout's cohort consists of whole users, only grows, and survives failover and a restore.

Sixty users in two ISPs have two devices each, which all offer one piece and ask for it. Only the
cohort may get peers or be listed, and `peers off --isp` must take one ISP's users out of it. With
--control, there are no faults.
"""

import time
from pathlib import Path

from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message
from protocol.client import list_assignments
from topology import TITLE, User, start_cluster

USER_COUNT = 60
CUTOFF_SECONDS = 20
PREFIXES = """prefix,group,metro,isp
127.1.0.0/16,homes1,north,acme
127.2.0.0/16,homes2,north,other
127.0.0.0/16,site,south,hosting
"""


def start_devices(cluster, provider):
    """Returns each device's user index, by its client. Users with an even index are in `acme`."""
    user_indexes = {}
    for index in range(USER_COUNT):
        for device_number in (1, 2):
            client = User(cluster, provider, f"user-{index}").client
            client.change_address(f"127.{1 + index % 2}.{index}.{device_number}")
            client.set_offer(8, [[client.title_id, [0, 1]]])
            client.start_heartbeats()
            user_indexes[client] = index
    return user_indexes


def measure_cohort(user_indexes, label, errors):
    """Returns the users that get peers."""
    time.sleep(CUTOFF_SECONDS)
    indexes_by_peer_id = {client.peer_id: index for client, index in user_indexes.items()}
    cohort, control_group, listed_users = set(), set(), set()
    for client, index in user_indexes.items():
        assignments = list_assignments(client.request_list())
        peer_ids = [each["source_id"] for each in assignments if not each["is_server"]]
        if not assignments:
            errors.append(f"{label}: user {index} got no list")
        (cohort if peer_ids else control_group).add(index)
        listed_users |= {indexes_by_peer_id[peer_id] for peer_id in peer_ids}
    log_message(f"{label}: the cohort is {sorted(cohort)}")
    if cohort & control_group:
        errors.append(f"{label}: the devices of users {cohort & control_group} differ")
    if listed_users - cohort:
        errors.append(f"{label}: users {listed_users - cohort} are listed outside the cohort")
    return cohort


def check_cohorts():
    cluster, provider = start_cluster()
    Path("prefixes.csv").write_text(PREFIXES)
    cluster.run_sowatch("map", "import", "prefixes.csv", "--output-directory", "maps")
    cluster.run_sowatch("map", "push", "maps/network-map.json", "maps/cost-map.json")
    cluster.publish_title(TITLE, 20_000, "--bitrate", 1)
    user_indexes, errors, cohorts = start_devices(cluster, provider), [], []

    def check_cohort(label, expected):
        if (cohort := measure_cohort(user_indexes, label, errors)) != expected:
            errors.append(f"{label}: users {cohort ^ expected} have changed sides")

    for percent in (30, 70):
        cluster.run_sowatch("policy", "rollout", percent)
        cohorts.append(measure_cohort(user_indexes, f"{percent}%", errors))
    if not set() < cohorts[0] < cohorts[1] < set(range(USER_COUNT)):
        errors.append(f"the cohorts {cohorts} do not grow from some users to more")
    cluster.run_sowatch("policy", "peers", "off", "--isp", "acme")
    cluster.run_sowatch("backup", "backup.zip")
    if not IS_CONTROL:
        cluster.wait_for_leader("shard-0").stop_process()
    check_cohort("failover without acme", {index for index in cohorts[1] if index % 2})
    if not IS_CONTROL:
        cluster.destroy_trackers()
        cluster.found_cluster("backup.zip")
    check_cohort("restore without acme", {index for index in cohorts[1] if index % 2})
    cluster.run_sowatch("policy", "peers", "on", "--isp", "acme")
    cluster.run_sowatch("policy", "rollout", 30)
    check_cohort("30% again", cohorts[0])
    return not errors, f"cohorts of {list(map(len, cohorts))} users; errors: {errors}"


run_test(check_cohorts, seconds=190, cores=2)
