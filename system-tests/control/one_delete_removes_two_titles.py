"""control-2: one deletion must take effect once, and must not delete a title that was registered
after it.

One DELETE request goes to a follower, whose responses from the other trackers are lost for 3.5 s.
The deletion commits at once. A second client sees through the leader that the name is free, and
registers new content under it, which is acknowledged with a new id. That title must still exist
afterwards. With --control, no packet is lost.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.tracker import REPLICATION_PORT
from harness.waiting import log_message, poll_until, require_condition
from topology import create_cluster, find_leader_and_follower

LOSS_SECONDS = 3.5
TRIAL_COUNT = 3


def run_trial(cluster, name):
    """Returns whether the new title was lost, or None if the deletion did not commit in time."""
    cluster.wait_until_stable()
    leader, follower = find_leader_and_follower(cluster)
    path = f"/v1/titles/{name}"
    follower.require_response("POST", "/v1/titles", create_registration(name, "first encode"))
    headers = follower.fetch_write_headers()
    if not IS_CONTROL:
        follower.set_firewall(f"tcp sport {REPLICATION_PORT} drop")
    loss_end_time = time.monotonic() + LOSS_SECONDS
    with ThreadPoolExecutor() as executor:
        deletion = executor.submit(follower.call_api, "DELETE", path, headers=headers)
        new_entry = None
        if poll_until(lambda: leader.call_api("GET", path)[0] == 404, 2, 0.1):
            new_entry = leader.require_response(
                "POST", "/v1/titles", create_registration(name, "second encode")
            )
        time.sleep(max(0, loss_end_time - time.monotonic()))
        follower.set_firewall()
        deletion_status, _ = deletion.result()
    if new_entry is None:
        return None
    records = [record for record in leader.list_records() if record[1] == name]
    log_message(f"DELETE status {deletion_status}, new id {new_entry['title']['id']}, {records}")
    return leader.call_api("GET", path) != (200, new_entry)


def check_deletion():
    cluster = create_cluster()
    cluster.start_trackers()
    results = []
    for index in range(TRIAL_COUNT):
        results.append(run_trial(cluster, f"film-{index}"))
        time.sleep(5)
    results = [result for result in results if result is not None]
    require_condition(results, "no deletion committed while its response was lost")
    return (
        not any(results),
        f"acknowledged titles deleted by the earlier deletion: {sum(results)} of {len(results)}",
    )


run_test(check_deletion, seconds=50)
