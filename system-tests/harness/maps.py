"""Network maps and cost maps, and the requests that push and read them."""

import json
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.tracker import Tracker
from harness.waiting import require_condition

COST_TYPE = {"cost-mode": "numerical", "cost-metric": "routingcost"}


def create_network_map(prefixes_by_pid: Mapping[str, Sequence[str]]) -> dict[str, Any]:
    pids: dict[str, dict[str, list[str]]] = {}
    for name, prefixes in prefixes_by_pid.items():
        pids[name] = {}
        for prefix in prefixes:
            pids[name].setdefault("ipv6" if ":" in prefix else "ipv4", []).append(prefix)
    return {"network-map": pids}


def create_cost_map(
    names: Collection[str], compute_cost: Callable[[str, str], float]
) -> dict[str, Any]:
    rows = {source: {other: compute_cost(source, other) for other in names} for source in names}
    return {"meta": {"cost-type": COST_TYPE}, "cost-map": rows}


def write_json(file_name: str, document: object) -> Path:
    Path(file_name).write_text(json.dumps(document))
    return Path(file_name)


def push_maps(
    tracker: Tracker,
    network: object = None,
    costs: object = None,
    kind: str = "full",
    timeout_s: float = 60,
    **options: Any,
) -> tuple[int, Any]:
    """`kind` is "full" or "patch". Takes the options of Tracker.call_api."""
    network_body = b"" if network is None else json.dumps(network).encode()
    cost_body = b"" if costs is None else json.dumps(costs).encode()
    return tracker.call_api(
        "POST",
        "/v1/maps",
        network_body + cost_body,
        timeout_s,
        network=None if network is None else kind,
        costs=None if costs is None else kind,
        network_length=len(network_body),
        **options,
    )


def publish_maps(tracker: Tracker, *arguments: Any, **options: Any) -> int:
    """Like push_maps, but requires success, and returns the version."""
    status, body = push_maps(tracker, *arguments, **options)
    require_condition(status == 200, f"push to {tracker.name}: status {status}, {body}")
    return int(body["version"])


def fetch_map_version(tracker: Tracker) -> int:
    """Returns -1 if the tracker does not answer."""
    body = tracker.fetch_json("/v1/maps/version", timeout_s=3)
    return int(body["version"]) if body else -1


def fetch_cost(tracker: Tracker, source: str, destination: str) -> Any:
    """Returns the cost that the ALTO service serves, or None."""
    query = {"cost-type": COST_TYPE, "pids": {"srcs": [source], "dsts": [destination]}}
    status, body = tracker.call_api("POST", "/alto/filtered-cost-map", query, 30)
    return body["cost-map"].get(source, {}).get(destination) if status == 200 else None
