"""unreachable-shard-location: a new title starts while its server is reachable and every group has
a quorum, also if the account service's tracker cannot reach the shard's leader (docs/guarantees.md:
Promises).

Only the link between those two trackers is cut, so the first still follows the control leader.
With --control, no link is cut.
"""

import time

from harness.cluster import Cluster
from harness.partitions import Partition
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until, require_condition

SETTLING_SECONDS = 10
START_TIMEOUT_SECONDS = 30


def check_start():
    cluster = Cluster(shard_count=1)
    trackers = cluster.start_trackers()
    for _ in range(8):
        cluster.wait_until_stable()
        control_leader, shard_leader = cluster.wait_for_leader(), cluster.wait_for_leader("shard-0")
        if control_leader is not shard_leader:
            break
        control_leader.stop_process()
        time.sleep(3)
        control_leader.start_process()
    require_condition(control_leader is not shard_leader, "one tracker leads both groups")
    (follower,) = (each for each in trackers if each not in (control_leader, shard_leader))
    urls = [each.url for each in (follower, control_leader, shard_leader)]
    cluster.start_server()
    account = cluster.start_account_service(trackers={"urls": urls})
    if not IS_CONTROL:
        Partition([follower], [shard_leader])
    time.sleep(SETTLING_SECONDS)
    cluster.selected_trackers = [control_leader]
    cluster.publish_title("film", 300_000, "--bitrate", 4)
    poll_until(lambda: account.fetch_descriptor("film")[0] == 200, START_TIMEOUT_SECONDS, 1)
    status, descriptor = account.fetch_descriptor("film")
    log_message(cluster.print_status([control_leader]).stderr)
    return status == 200, f"the descriptor has status {status}: {str(descriptor)[:100]}"


run_test(check_start, seconds=100, cores=1)
