"""maps-12: `map import` reads every row of a prefix-to-ASN table, or fails.

A tab-separated table has 1,000 ranges, and the AS name in an unused column. The name in row 10 is
`"OOO "Telecom"`, with an odd number of quotes. With --control, the name has no quotes.
"""

import json
from pathlib import Path

from harness.processes import run_sowatch
from harness.script import IS_CONTROL, run_test

ROW_COUNT = 1000


def check_import():
    names = {10: "OOO Telecom" if IS_CONTROL else '"OOO "Telecom"'}
    table_file = Path("ip2asn.tsv")
    table_file.write_text(
        "".join(
            f"10.{row >> 8}.{row & 255}.0\t10.{row >> 8}.{row & 255}.255\t"
            f"{64500 + row % 50}\tZZ\t{names.get(row, 'Example')}\n"
            for row in range(1, ROW_COUNT + 1)
        )
    )
    result = run_sowatch(
        "map",
        "import",
        table_file,
        "--prefix-column",
        1,
        "--end-column",
        2,
        "--isp-column",
        3,
        "--output-directory",
        Path("maps"),
        check=False,
    )
    if result.returncode:
        return not IS_CONTROL, f"the import was refused with exit status {result.returncode}"
    pids = json.loads(Path("maps/network-map.json").read_text())["network-map"]
    prefix_count = sum(len(pid["ipv4"]) for pid in pids.values())
    return (
        prefix_count == ROW_COUNT,
        f"exit status 0, and {prefix_count} of {ROW_COUNT} rows are in the map",
    )


run_test(check_import, seconds=2)
