"""maps-13: `map import` does not read one cost table with two different decimal separators.

A tab-separated table from a German spreadsheet has the costs 1.200 (transit), 7,5 and 1.100,5. The
import must read the first as 1200, or ask for --decimal-separator, as it does with semicolons. With
--control, that option is given.
"""

import json
from pathlib import Path

from harness.processes import run_sowatch
from harness.script import IS_CONTROL, run_test


def check_import():
    prefix_file, cost_file = Path("prefixes.txt"), Path("costs.txt")
    prefix_file.write_text(
        "prefix\tgroup\tmetro\tisp\r\n10.0.0.0/24\ta\tm\tAcme\r\n10.0.1.0/24\tb\tn\tBeta\r\n"
    )
    cost_file.write_text(
        "source\tdestination\tcost\r\n*\t*\t1.200\r\nAcme\tAcme\t7,5\r\nBeta\tBeta\t1.100,5\r\n"
    )
    result = run_sowatch(
        "map",
        "import",
        prefix_file,
        cost_file,
        "--output-directory",
        Path("maps"),
        *(["--decimal-separator", ","] if IS_CONTROL else []),
        check=False,
    )
    if result.returncode:
        return not IS_CONTROL, f"the import was refused with exit status {result.returncode}"
    rows = json.loads(Path("maps/cost-map.json").read_text())["cost-map"]
    costs = [
        rows["Acme:m:a"]["Beta:n:b"],
        rows["Acme:m:a"]["Acme:m:a"],
        rows["Beta:n:b"]["Beta:n:b"],
    ]
    return (
        costs == [1200, 7.5, 1100.5],
        f"exit status 0; 1.200, 7,5 and 1.100,5 became {costs}, expected [1200, 7.5, 1100.5]",
    )


run_test(check_import, seconds=2)
