"""control-3: one flipped bit on one tracker's disk must not undo an acknowledged withdrawal there.

A title is withdrawn, and a later write follows. Tracker 3 stops, one bit is flipped in the first
byte that the withdrawal appended to its control-table.gz, and it starts again. It must fetch the
withdrawal from the other trackers, and accept writes to that title. With --control, no bit is
flipped.
"""

import signal
import time

from harness.content import create_registration
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, poll_until
from topology import create_cluster

NODE_IDS = [1, 2, 3]
SAVE_DELAY_SECONDS = 3
TIMEOUT_SECONDS = 60


def fetch_location_status(tracker):
    return tracker.call_api("GET", "/v1/titles/title-0/location?address=192.0.2.1")[0]


def check_bit_flip():
    cluster = create_cluster()
    cluster.start_trackers(len(NODE_IDS))
    cluster.wait_until_stable(NODE_IDS)
    first_tracker, damaged_tracker = cluster.trackers[1], cluster.trackers[3]
    table_file = damaged_tracker.data_directory / "control-table.gz"
    registrations = [create_registration(f"title-{index}") for index in range(500)]
    first_tracker.require_response("POST", "/v1/catalogue/registrations", {"titles": registrations})
    time.sleep(SAVE_DELAY_SECONDS)
    first_tracker.require_response("PUT", "/v1/policy/server-price", {"server_price": 3})
    time.sleep(SAVE_DELAY_SECONDS)
    offset = table_file.stat().st_size
    first_tracker.require_response("PUT", "/v1/policy/withdrawn-titles/title-0")
    time.sleep(SAVE_DELAY_SECONDS)
    first_tracker.require_response("PUT", "/v1/policy/server-price", {"server_price": 4})
    time.sleep(SAVE_DELAY_SECONDS)

    damaged_tracker.stop_process(signal.SIGTERM)
    if not IS_CONTROL:
        content = bytearray(table_file.read_bytes())
        offset = min(offset, len(content) - 1)
        content[offset] ^= 1
        table_file.write_bytes(content)
        log_message(f"flipped bit 0 at offset {offset} of {len(content)} bytes")
    damaged_tracker.start_process()
    cluster.wait_until_stable(NODE_IDS)
    poll_until(lambda: fetch_location_status(damaged_tracker) == 410, TIMEOUT_SECONDS)

    statuses = {
        node_id: fetch_location_status(tracker) for node_id, tracker in cluster.trackers.items()
    }
    print(f"status of the withdrawn title's location, by tracker (expected 410): {statuses}")
    print("the log of tracker 3 reports the damage:", "is damaged" in damaged_tracker.read_log())
    write_status, content = damaged_tracker.call_api("PUT", "/v1/policy/withdrawn-titles/title-0")
    print(
        f"repeated withdrawal through tracker 3: status {write_status}",
        "" if write_status == 200 else content,
    )
    wrong_count = sum(status != 410 for status in statuses.values())
    return (
        wrong_count == 0 and write_status == 200,
        f"ready trackers that have lost the withdrawal: {wrong_count} of 3",
    )


run_test(check_bit_flip, seconds=55)
