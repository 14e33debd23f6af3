"""clock-ahead: a viewer must play although the clocks of the server and the account service are
2 hours wrong, in opposite directions, and passes must last an hour of true time.

The server is ahead, or in the variant the account service. With --control, the offsets are 0.
Requires gcc.
"""

import base64
import struct
import time

from harness.script import IS_CONTROL, VARIANT, run_test
from topology import SMALL_HEAP_OPTIONS, shift_wall_clock, start_tracker

CLOCK_OFFSET_S = 0 if IS_CONTROL else 7200
AHEAD_ROLE = VARIANT or "server"


def check_playback():
    cluster = start_tracker(java_options=SMALL_HEAP_OPTIONS, uses_tls=True)
    server, account = cluster.add_server(1), cluster.add_account_service()
    for service in (server, account):
        shift_wall_clock(service, CLOCK_OFFSET_S if service.role == AHEAD_ROLE else -CLOCK_OFFSET_S)
        service.start_process()
        service.wait_until_ready()
    content = cluster.publish_title("film", 1_000_000)
    access_pass = base64.urlsafe_b64decode(
        account.wait_for_descriptor("film")["access_pass"] + "=="
    )
    validity_s = struct.unpack_from(">I", access_pass, 14)[0] - time.time()
    is_played = cluster.start_viewer("film").read_file()[1] == content
    return (
        is_played and 3400 < validity_s < 3610,
        f"played: {is_played}; the pass lasts {validity_s:.0f} s, expected about 3600",
    )


run_test(check_playback, seconds=30, variants=("account",))
