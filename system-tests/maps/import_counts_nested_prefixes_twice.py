"""maps-14: `--max-groups` keeps the groups with the most addresses.

AS 1 announces a /16 and its two /17 halves (65,536 addresses), and AS 2 has 98,304 addresses.
With --control, AS 1 announces only the /16.
"""

import json
from pathlib import Path

from harness.processes import run_sowatch
from harness.script import IS_CONTROL, run_test


def check_import():
    table_file = Path("pfx2as.txt")
    table_file.write_text(
        "10.0.0.0 16 1\n10.2.0.0 16 2\n10.3.0.0 17 2\n10.4.0.0 24 3\n"
        + ("" if IS_CONTROL else "10.0.0.0 17 1\n10.0.128.0 17 1\n")
    )
    run_sowatch(
        "map",
        "import",
        table_file,
        "--prefix-column",
        1,
        "--length-column",
        2,
        "--isp-column",
        3,
        "--max-groups",
        2,
        "--output-directory",
        Path("maps"),
    )
    names = list(json.loads(Path("maps/network-map.json").read_text())["network-map"])
    return "AS2" in names, f"the PIDs are {names}, expected ['@other', 'AS2']"


run_test(check_import, seconds=2)
