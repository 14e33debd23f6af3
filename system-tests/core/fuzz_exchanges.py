"""Sends one shard authentic exchanges with random and extreme values, over UDP and as mutated JSON,
for 150 s.

It fails if an exchange makes the leader throw and step down, a tracker exit, or the HTTP listener
answer 500. Maps and policies change meanwhile. The environment variable SEED selects the values.
With --control nothing is mutated or extreme.
"""

import collections
import json
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness.http_client import send_request
from harness.peers import create_client
from harness.script import IS_CONTROL, run_test
from protocol.client import FIRST_VIEWER_ID, get_refusal_reason
from protocol.encoding import UINT64_MASK
from protocol.json_messages import encode_json_exchange
from protocol.messages import FAILURE_KINDS, REACHABILITIES
from topology import push_map, read_tracker_logs, register_title, start_cluster

CLIENT_COUNT = 48
SERVER_COUNT = 3
DURATION_SECONDS = 150
MAX_PIECE_COUNT = 1 << 20
JSON_VALUES = (
    None,
    [],
    [None],
    {},
    "",
    "0",
    -1,
    0,
    1,
    255,
    65536,
    2**31 - 1,
    -(2**31),
    str(2**63 - 1),
    str(-(2**63)),
    True,
    1.5,
    [5, 3],
    [1, 2, 2, 3],
    [0],
    [-1, 4],
    "10.0.0.1:0",
    "[::]:1",
    "AAAA",
)


def list_json_slots(node):
    keys = node if isinstance(node, dict) else range(len(node)) if isinstance(node, list) else ()
    return [slot for key in keys for slot in [(node, key), *list_json_slots(node[key])]]


def draw_fields(generator, client, state, is_server):
    def draw_value(usual_values, extreme_values):
        return generator.choice(
            usual_values if IS_CONTROL or generator.random() < 0.9 else extreme_values
        )

    if generator.random() < 0.03:
        state["position"] = draw_value(
            range(200), (0, MAX_PIECE_COUNT - 1, MAX_PIECE_COUNT - 40, MAX_PIECE_COUNT - 100)
        )
    position = state["position"]
    if (is_server or client.peer_id % 3) and (client.offer is None or generator.random() < 0.1):
        start = draw_value(
            range(max(0, min(position, 200) - 30), min(position, 200) + 40),
            (0, MAX_PIECE_COUNT - 60),
        )
        holdings = (
            [[0, [0, 8]]]
            if is_server
            else [
                [
                    generator.choice((client.title_id, client.title_id, 1)),
                    [start, draw_value(range(start + 1, start + 60), (MAX_PIECE_COUNT,))],
                ]
                for _ in range(generator.randint(0, 3))
            ]
        )
        cells = draw_value((0, 0, 0xFFFFFFFF00), (1, UINT64_MASK, generator.getrandbits(64)))
        client.set_offer(
            draw_value((60,) if is_server else (0, 1, 2, 4), (0, 65535)),
            holdings,
            port=generator.randint(1, 6),
            budget_cells=cells,
            lease_limit_cells=cells,
            load_percent=generator.choice((0, 100)),
            slot_kilobits_per_second=draw_value((8000, 25000), (0, 1, 2**31 - 1)),
            is_complete=generator.random() < 0.97,
        )
        client.connectivity = generator.choice(
            (
                None,
                {
                    "reachability": generator.choice(REACHABILITIES),
                    "local_endpoint": generator.choice((None, ["10.0.0.1", 1])),
                },
            )
        )
    fields = {
        "purpose": generator.choice(("HEARTBEAT", "HEARTBEAT", "AUDIT")),
        "audit_first_scope": draw_value((0,), (MAX_PIECE_COUNT - 1,)),
        "piece_count": draw_value((1,), (65535,)),
        "delivered_kibibytes": [draw_value((2000,), (2**31 - 1,))] * len(client.lease_ids),
    }
    if not is_server and generator.random() < 0.9:
        fields["purpose"] = generator.choice(
            ("JOIN", "REFRESH", "REFRESH", "REPAIR", "HEARTBEAT", "HEARTBEAT")
        )
        fields["demand"] = {
            "title_id": client.title_id,
            "first_piece": position,
            "piece_count": draw_value((0, 1), (MAX_PIECE_COUNT - position,)),
            "slot_count": draw_value((1, 1, 2), (8,)),
            "is_urgent": generator.random() < 0.05,
            "is_fallback": True,
            "cadence": None
            if generator.random() < 0.05
            else {
                "piece_bytes": draw_value((2_000_000,), (1, 2**31 - 1)),
                "interval_ms": draw_value((4000,), (100, 3_600_000)),
                "start_ms": draw_value((0, 4000, 12000), (7750, 3_600_000)),
                "downlink_ms": draw_value((200,), (0, 6800, 65535)),
                "setup_ms": draw_value((50,), (1, 65535)),
                "guard_ms": draw_value((100,), (0, 6900, 65535)),
                "max_lead_seconds": draw_value((120, 600), (0, 1, 3600)),
            },
        }
    if generator.random() < 0.01:
        fields["failures"] = [
            [
                generator.choice((FIRST_VIEWER_ID, 0)) + generator.randrange(CLIENT_COUNT),
                generator.choice([kind for kind in FAILURE_KINDS if kind != "CORRUPT"]),
            ]
        ]
    if not IS_CONTROL and generator.random() < 0.1:
        fields.update(
            is_copier=fields["purpose"] == "HEARTBEAT",
            wake_shard_id=generator.choice((None, 0, 1, 4095)),
        )
    return fields


def run_client(cluster, index, title_id, deadline):
    generator, counts = random.Random(f"{os.environ.get('SEED', 1)} {index}"), collections.Counter()
    is_server = index < SERVER_COUNT
    client = create_client(
        cluster,
        index + (1 if is_server else FIRST_VIEWER_ID),
        0,
        f"127.{10 + index % 4}.0.{1 + index % 5}",
        is_server,
        title_id,
    )
    state = {"position": generator.randrange(200)}
    while time.monotonic() < deadline:
        fields = draw_fields(generator, client, state, is_server)
        if generator.random() < 0.15:
            path, body = encode_json_exchange(client.build_exchange(**fields))
            body = json.loads(json.dumps(body))
            if not IS_CONTROL:
                node, key = generator.choice(
                    [
                        slot
                        for slot in list_json_slots(body)
                        if slot[1] not in ("sequence", "incarnation")
                    ]
                )
                node[key] = generator.choice(JSON_VALUES)
            url = generator.choice(list(cluster.trackers.values())).exchange_url + path
            status, text = send_request(
                url,
                "POST",
                body,
                {"Authorization": f"Bearer {client.credential.format_text()}"},
                10,
            )
            counts[f"status {status}"] += 1
            if status == 500:
                print(f"status 500 for {key} = {node[key]!r}: {text[:150]}")
        else:
            reply = client.send_exchange(timeout_seconds=1, **fields) or {}
            outcome = get_refusal_reason(reply) or ("acknowledgement" if reply else "no reply")
            counts["list" if "list" in reply else outcome] += 1
        time.sleep(0.04)
    return counts


def check_logs():
    cluster = start_cluster(2)
    title_id = register_title(cluster, "film")
    cluster.call_api(
        "PUT",
        "/v1/policy/copy-budget",
        {"copy_budget_percent": int(os.environ.get("COPY_BUDGET_PERCENT", 100))},
    )
    deadline = time.monotonic() + DURATION_SECONDS
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [
            executor.submit(run_client, cluster, index, title_id, deadline)
            for index in range(CLIENT_COUNT)
        ]
        while time.monotonic() < deadline:
            push_map(
                cluster,
                {
                    f"isp{index % 2}:metro:group{index}": f"127.{10 + index}.0.0/16"
                    for index in random.sample(range(6), random.randint(1, 6))
                },
            )
            cluster.call_api(
                "PUT",
                "/v1/policy/traversal",
                {"traversal": random.choice(("on", "on", "off", "blind"))},
            )
            time.sleep(8)
    print(dict(sum((future.result() for future in futures), collections.Counter())))
    logs = read_tracker_logs(cluster)
    traces = collections.Counter(
        re.sub(r"is -?\d+", "is N", trace)
        for trace in re.findall(r" ERROR .*\n((?:.*\n){1,8})", logs)
    )
    for trace, count in traces.most_common(6):
        print(f"{count} times:\n{trace}")
    exited_ids = [
        node_id
        for node_id in cluster.trackers
        if cluster.trackers[node_id].popen.poll() is not None
    ]
    return (
        not (traces or exited_ids),
        f"{sum(traces.values())} errors in the trackers' logs; exited trackers {exited_ids}",
    )


run_test(check_logs, seconds=175, cores=2)
