"""empty-asn: `map import` must read a prefix-to-ASN table in which unannounced prefixes have an
empty ASN.

The free IPinfo tables have this layout. Such a row means the same as one of AS 0, which is skipped.
With --control, those rows have AS0.
"""

import json
from pathlib import Path

from harness.processes import describe_result, run_sowatch
from harness.script import IS_CONTROL, run_test

UNANNOUNCED_CELLS = "AS0,," if IS_CONTROL else ",,"
TABLE = f"""network,country,country_code,continent,continent_code,asn,as_name,as_domain
192.0.2.0/25,Portugal,PT,Europe,EU,AS64496,"Example Fibre, Lda.",fibre.example
192.0.2.128/25,Portugal,PT,Europe,EU,{UNANNOUNCED_CELLS}
198.51.100.0/24,Kenya,KE,Africa,AF,AS64497,Example Mobile,mobile.example
203.0.113.7,Kenya,KE,Africa,AF,{UNANNOUNCED_CELLS}
2001:db8::/32,Portugal,PT,Europe,EU,AS64496,"Example Fibre, Lda.",fibre.example
"""
EXPECTED_PREFIXES = {"AS64496": ["192.0.2.0/25", "2001:db8::/32"], "AS64497": ["198.51.100.0/24"]}


def check_import():
    Path("table.csv").write_text(TABLE)
    options = "--prefix-column network --isp-column asn --output-directory maps".split()
    result = run_sowatch("map", "import", "table.csv", *options, check=False)
    if result.returncode != 0:
        return False, describe_result(result)
    pids = json.loads(Path("maps/network-map.json").read_text())["network-map"]
    prefixes = {name: pid.get("ipv4", []) + pid.get("ipv6", []) for name, pid in pids.items()}
    return prefixes == EXPECTED_PREFIXES, f"prefixes {prefixes}, expected {EXPECTED_PREFIXES}"


run_test(check_import, seconds=2)
