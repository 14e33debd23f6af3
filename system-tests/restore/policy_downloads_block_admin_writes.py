"""policy-download-collapse: followers that download the policy must not block admin writes.

3,000 servers have each been drained once, the last 300 after the backup. After the restore, 3,000
modelled followers download the policy's writes and report the lost ones, with the requests and
timeouts of PolicyFollower. Meanwhile the operator writes once a second, and every write must
succeed. With --control, there are 30 followers.
"""

import asyncio
import collections
import json
import random
import resource
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.script import IS_CONTROL, run_test
from harness.tracker import ADMIN_PORT, Tracker
from harness.waiting import read_clock
from topology import create_cluster

FOLLOWER_COUNT = 30 if IS_CONTROL else 3000
SUBJECT_COUNT, LOST_COUNT, REPORT_SIZE = 3000, 300, 200
CONNECT_TIMEOUT_S, READ_TIMEOUT_S, DURATION_S = 3, 5, 150
PATH = "/v1/policy/writes"

Request = tuple[str, str, bytes]


def drain_servers(tracker: Tracker, server_ids: range) -> None:
    for server_id in server_ids:
        tracker.require_response("PUT", f"/v1/policy/excluded-sources/{server_id}", force="true")


def fetch_pages(tracker: Tracker) -> list[dict]:
    pages = [tracker.require_response("GET", PATH)]
    while not pages[-1]["is_last"]:
        pages.append(tracker.require_response("GET", PATH, after=pages[-1]["position"]))
    return pages


async def send_request(tracker: Tracker, request: Request, credential: str) -> int:
    """Returns the status, or 0 after a timeout."""
    method, target, body = request
    head = (
        f"{method} {target} HTTP/1.1\r\nHost: {tracker.address}\r\nConnection: close\r\n"
        f"Authorization: Bearer {credential}\r\nContent-Length: {len(body)}\r\n\r\n"
    )
    writer = None
    try:
        connecting = asyncio.open_connection(tracker.address, ADMIN_PORT, limit=1 << 20)
        reader, writer = await asyncio.wait_for(connecting, CONNECT_TIMEOUT_S)
        writer.write(head.encode() + body)
        status = int((await asyncio.wait_for(reader.readline(), READ_TIMEOUT_S))[9:12])
        while await asyncio.wait_for(reader.read(1 << 20), READ_TIMEOUT_S):
            pass
        return status
    except (OSError, ValueError):
        return 0
    finally:
        if writer:
            writer.close()


async def run_followers(trackers: list[Tracker], requests: list[Request]) -> collections.Counter:
    credential = Path("server-1.credential").read_text().strip()
    end_time, counts = read_clock() + DURATION_S, collections.Counter()

    async def run_follower(index: int) -> None:
        await asyncio.sleep(random.uniform(0, 5))
        remaining = list(requests)
        while remaining and read_clock() < end_time:
            for offset in range(len(trackers)):
                tracker = trackers[(index + offset) % len(trackers)]
                status = await send_request(tracker, remaining[0], credential)
                counts[f"status {status}"] += 1
                if status == 200:
                    del remaining[0]
                    break
            await asyncio.sleep(random.uniform(0.6, 1) * (1 if status == 200 else 5))
        counts["finished followers"] += not remaining

    await asyncio.gather(*map(run_follower, range(FOLLOWER_COUNT)))
    return counts


def check_writes() -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, 20_000))
    cluster = create_cluster(shard_count=1)
    trackers = cluster.start_trackers(3)
    cluster.add_server(1)
    drain_servers(trackers[0], range(SUBJECT_COUNT - LOST_COUNT))
    cluster.run_sowatch("backup", "backup.zip")
    drain_servers(trackers[0], range(SUBJECT_COUNT - LOST_COUNT, SUBJECT_COUNT))
    lost_pages = fetch_pages(trackers[0])
    lost_writes = [write for page in lost_pages for write in page["writes"]][-LOST_COUNT:]
    cluster.destroy_trackers()
    cluster.found_cluster("backup.zip")
    requests: list[Request] = [
        ("GET", f"{PATH}?after={urllib.parse.quote(page['position'])}", b"")
        for page in [lost_pages[-1], *fetch_pages(trackers[0])[:-1]]
    ] + [
        ("POST", PATH, json.dumps(lost_writes[index : index + REPORT_SIZE]).encode())
        for index in range(0, LOST_COUNT, REPORT_SIZE)
    ]

    statuses: collections.Counter = collections.Counter()
    with ThreadPoolExecutor() as executor:
        followers = executor.submit(asyncio.run, run_followers(trackers, requests))
        while not followers.done():
            body = {"server_price": 3}
            statuses[trackers[0].call_api("PUT", "/v1/policy/server-price", body)[0]] += 1
            time.sleep(1)
    counts = followers.result()
    return (
        set(statuses) == {200} and counts["finished followers"] > 0,
        f"statuses of the operator's writes: {dict(statuses)}; followers: {dict(counts)}",
    )


run_test(check_writes, seconds=300, cores=4)
