"""equivalent-guard: a delayed registration must not undo a later deletion of the same title.

A script registers a name with a decomposed accent, and a proxy delays the request. The operator
registers the composed name, and deletes it. Then the delayed request arrives. In the variant
`repeated`, the request replaces the composed name's title at once, and a retry of it is delayed.
With --control, the script uses the composed name.
"""

import unicodedata
import urllib.parse

from harness.cluster import Cluster
from harness.content import create_registration
from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import require_condition

NAME = unicodedata.normalize("NFC", "Amélie")
SCRIPT_NAME = NAME if IS_CONTROL else unicodedata.normalize("NFD", NAME)


def check_deletion():
    [tracker] = Cluster(shard_count=1).start_trackers(1)
    if VARIANT == "repeated":
        tracker.require_response("POST", "/v1/titles", create_registration(NAME))
    headers = tracker.fetch_write_headers()

    def send_registration():
        batch = {
            "titles": [create_registration(SCRIPT_NAME, "2")],
            "replaced_retention_seconds": 60,
        }
        return tracker.call_api("POST", "/v1/catalogue/registrations", batch, headers=headers)

    if VARIANT == "repeated":
        status, body = send_registration()
        require_condition(status == 200, f"the first attempt got {status} {body}")
    else:
        tracker.require_response("POST", "/v1/titles", create_registration(NAME))
    tracker.require_response("DELETE", f"/v1/titles/{urllib.parse.quote(NAME)}")
    status, _ = send_registration()
    states = [state for _, _, state in tracker.list_records()]
    return (
        set(states) == {"deleted"} and status == (200 if VARIANT == "repeated" else 409),
        f"the delayed request got {status}; states: {states}",
    )


run_test(check_deletion, seconds=15, cores=0.5, variants=("repeated",))
