"""Promises that need a scripted sequence of exchanges, such as timeouts, backoffs and rankings.

Each check has its own title, and they run concurrently for about 7 minutes. --control changes
nothing.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness.peers import create_client, get_home_shard, get_shard_count
from harness.script import run_test
from harness.waiting import wait_until
from protocol.client import FIRST_VIEWER_ID, get_refusal_reason, list_source_ids
from protocol.messages import build_server_holdings
from topology import push_map, register_title, start_cluster

PEER_IDS = itertools.count(FIRST_VIEWER_ID)
SERVER_IDS = itertools.count(1)


class Swarm:
    def __init__(self, cluster, name):
        self.cluster, self.name, self.title_id = cluster, name, register_title(cluster, name)
        self.shard_id = get_home_shard(cluster, self.title_id)

    def create_viewer(self, address="127.10.0.1"):
        return create_client(
            self.cluster, next(PEER_IDS), self.shard_id, address, title_id=self.title_id
        )

    def create_source(
        self, slot_count, address="127.10.0.2", is_server=False, port=None, is_repeating=True
    ):
        source = create_client(
            self.cluster,
            next(SERVER_IDS if is_server else PEER_IDS),
            self.shard_id,
            address,
            is_server,
        )
        source.set_offer(
            slot_count,
            build_server_holdings(self.title_id) if is_server else [[self.title_id, [0, 100]]],
            port=port or 10_000 + source.peer_id % 50_000,
        )
        if is_repeating:
            source.start_heartbeats()
        else:
            source.require_acknowledgement()
            source.require_acknowledgement()
        return source

    def is_listed(self, source):
        viewer = self.create_viewer()
        source_ids = list_source_ids(viewer.request_list())
        viewer.lease_ids = []
        viewer.require_acknowledgement()
        return source.peer_id in source_ids

    def measure_seconds_until(self, source, is_listed):
        started_at = time.monotonic()
        wait_until(lambda: self.is_listed(source) == is_listed, f"is_listed {is_listed}", 100, 0.25)
        return time.monotonic() - started_at

    def report_failures(self, source, kind, viewer_count):
        viewers = [self.create_viewer() for _ in range(viewer_count)]
        for viewer in viewers:
            viewer.request_list()
        for viewer in viewers:
            viewer.lease_ids = []
            viewer.require_acknowledgement(failures=[[source.peer_id, kind]])


def check_lease_expiry(swarm):
    source = swarm.create_source(1)
    swarm.create_viewer().request_list()
    seconds = swarm.measure_seconds_until(source, True)
    return 30 <= seconds <= 34, f"a dead viewer's slot is free after {seconds:.1f} s"


def check_retention(swarm):
    source = swarm.create_source(1, is_repeating=False)
    source.offer, started_at = None, time.monotonic()
    while (
        source.require_acknowledgement("AUDIT")["acknowledgement"]["stored_holdings"]
        and time.monotonic() - started_at < 360
    ):
        time.sleep(2)
    seconds = time.monotonic() - started_at
    return 300 <= seconds <= 340, f"a silent source's record lasts {seconds:.0f} s"


def check_silence(swarm):
    seconds = [
        swarm.measure_seconds_until(
            swarm.create_source(5, is_server=is_server, is_repeating=False), False
        )
        for is_server in (False, False, False, True)
    ]
    return (
        max(seconds[:3]) <= 14 and seconds[3] <= 15.7,
        "three silent peers and a server are listed for "
        f"{[round(each, 1) for each in seconds]} s",
    )


def check_rate_limit(swarm):
    viewer = swarm.create_viewer()
    viewer.require_acknowledgement()
    for _ in range(150):
        viewer.send_datagram(viewer.build_exchange("HEARTBEAT"))
    reasons = []
    while reply := viewer.receive_reply(2):
        reasons.append(get_refusal_reason(reply))
    return (
        99 <= reasons.count(None) <= 115,
        f"of a burst, {reasons.count(None)} pass and {reasons.count('RATE_LIMITED')} are "
        "limited",
    )


def check_single_accuser(swarm):
    source, viewer = swarm.create_source(5), swarm.create_viewer()
    viewer.request_list()
    for _ in range(10):
        viewer.require_acknowledgement(failures=[[source.peer_id, "CORRUPT"]] * 8)
    return swarm.is_listed(source), "80 reports of one accuser ban nobody"


def check_backoff(swarm):
    source, seconds = swarm.create_source(5), []
    for _ in range(3):
        swarm.report_failures(source, "REFUSED", 2)
        seconds.append(round(swarm.measure_seconds_until(source, True)))
    return (
        all(abs(actual - expected) <= 2 for actual, expected in zip(seconds, (15, 30, 60))),
        f"backoffs of {seconds} s",
    )


def check_failing_server(swarm):
    server = swarm.create_source(9, is_server=True)
    swarm.report_failures(server, "CORRUPT", 5)
    is_sole_choice_listed = swarm.is_listed(server)
    other_server = swarm.create_source(5, "127.12.0.1", is_server=True)
    return (
        is_sole_choice_listed and swarm.is_listed(other_server),
        "a failing server is last, and not excluded",
    )


def check_ranking(swarm):
    sources = [
        swarm.create_source(1, "127.10.0.3", is_server=True),
        *(swarm.create_source(1, f"127.{index}.0.3") for index in (12, 11, 10)),
    ]
    for _ in range(20):
        swarm.cluster.call_api("GET", f"/v1/titles/{swarm.name}/explanation?address=127.10.0.1")
    source_ids = [list_source_ids(swarm.create_viewer().request_list()) for _ in sources]
    return (
        source_ids == [[source.peer_id] for source in reversed(sources)],
        "after 20 explanations, PID, ISP, other ISP, server",
    )


def check_shared_endpoint(swarm):
    for _ in range(3):
        swarm.create_source(2, port=9000)
    lease_count = sum(len(list_source_ids(swarm.create_viewer().request_list())) for _ in range(6))
    return lease_count == 2, f"three ids of 2 slots on one endpoint get {lease_count} leases"


def check_split_and_merge(swarm):
    def send_join(index):
        return swarm.create_viewer(f"127.{10 + index % 3}.0.9").send_exchange(
            "JOIN",
            demand={
                "title_id": swarm.title_id,
                "first_piece": 0,
                "piece_count": 1,
                "slot_count": 1,
            },
        )

    def count_redirects(join_count):
        with ThreadPoolExecutor(8) as executor:
            return sum(
                get_refusal_reason(reply) == "WRONG_SHARD"
                for reply in executor.map(send_join, range(join_count))
            )

    redirect_count, cooled_at = count_redirects(1500), time.monotonic()
    while count_redirects(15) and time.monotonic() - cooled_at < 200:
        time.sleep(3)
    seconds = time.monotonic() - cooled_at
    return (
        redirect_count > 0 and 115 <= seconds <= 135,
        f"{redirect_count} of 1500 joins redirected; merged after {seconds:.0f} s",
    )


def check_lost_quorum(cluster):
    def send_to_survivor(viewer):
        exchange = viewer.build_exchange("HEARTBEAT")
        viewer.send_datagram(exchange)
        return viewer.receive_reply(0.3, exchange["sequence"])

    cluster.trackers[2].stop_process()
    cluster.trackers[3].stop_process()
    started_at = time.monotonic()
    for shard_id in range(get_shard_count(cluster)):
        viewer = create_client(cluster, next(PEER_IDS), shard_id)
        wait_until(
            lambda: get_refusal_reason(send_to_survivor(viewer)) == "NO_QUORUM",
            "NO_QUORUM",
            20,
            0.25,
        )
    seconds = time.monotonic() - started_at
    return (
        seconds <= 8,
        f"every shard answers NO_QUORUM {seconds:.1f} s after two trackers die",
    )


def check_promises():
    cluster = start_cluster()
    push_map(
        cluster,
        {
            "east:metro:a": "127.10.0.0/16",
            "east:metro:b": "127.11.0.0/16",
            "west:metro:c": "127.12.0.0/16",
        },
    )
    checks = (
        check_lease_expiry,
        check_retention,
        check_silence,
        check_rate_limit,
        check_single_accuser,
        check_backoff,
        check_failing_server,
        check_ranking,
        check_shared_endpoint,
        check_split_and_merge,
    )
    with ThreadPoolExecutor(len(checks)) as executor:
        futures = [executor.submit(check, Swarm(cluster, check.__name__)) for check in checks]
    results = [*(future.result() for future in futures), check_lost_quorum(cluster)]
    for is_held, description in results:
        print(f"{'holds' if is_held else 'VIOLATION'}: {description}")
    held_count = sum(is_held for is_held, _ in results)
    return held_count == len(results), f"{held_count} of {len(results)} checks hold"


run_test(check_promises, seconds=370, cores=3)
