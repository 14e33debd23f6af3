"""An IPv4-only viewer is not assigned a peer that has only an IPv6 address.

A mock peer's credential attests ::1. A viewer bound to an IPv4 address must not make the tracker
drop that peer from an IPv6 viewer's ranking, and an IPv4 client's list must not name it.
"""

import select
import socket

from harness.cluster import KEY_FILE
from harness.http_client import open_connection
from harness.peers import create_descriptor_client
from harness.player import read_body
from harness.script import run_test
from harness.waiting import wait_until
from protocol.client import list_assignments
from topology import list_candidates, publish_title, start_cluster


def create_http_client(cluster, credential):
    descriptor = cluster.account.wait_for_descriptor("film", credential=credential)
    client = create_descriptor_client(credential, descriptor, "127.0.0.1")
    client.http_connection = open_connection(cluster.trackers[1].exchange_url, 10)
    return client


def send_offer(peer):
    """Reports the slots and holdings until the shard acknowledges a fresh echo."""
    wait_until(
        lambda: (peer.send_once("HEARTBEAT") or {}).get("acknowledgement", {}).get("is_echo_fresh"),
        "an acknowledged offer",
        10,
        0.1,
    )


def is_peer_ranked(cluster):
    return any(not source["is_server"] for source in list_candidates(cluster, "film", 0, "::1"))


def check_address_family():
    cluster = start_cluster()
    publish_title(cluster, "film", 5, 4)
    credential = cluster.run_sowatch(
        "token", "viewer", "--id", 5001, "--address", "::1", "--key-file", KEY_FILE
    ).stdout.strip()
    with socket.create_server(("::1", 7600), family=socket.AF_INET6) as listener:
        peer = create_http_client(cluster, credential)
        peer.set_offer(4, [[peer.title_id, [0, 5]]], port=7600)
        send_offer(peer)
        client = create_http_client(cluster, cluster.account.fetch_credential())
        reply = client.send_once("JOIN", demand=client.build_demand())
        address, _ = list_assignments(reply)[0]["endpoint"]
        print(
            f"control, peer ranked for ::1 before any IPv4-only viewer: {is_peer_ranked(cluster)}"
        )
        for host_number in (1, 2):
            viewer = cluster.start_viewer(
                "film",
                "--local-address",
                f"127.0.1.{host_number}",
                "--slots",
                "0",
                name=f"viewer{host_number}",
            )
            send_offer(peer)
            read_body(viewer, 0, 1000)
            send_offer(peer)
            is_ranked = is_peer_ranked(cluster)
            print(
                f"peer ranked for ::1 after {host_number} IPv4-only viewers: {is_ranked}; expected "
                "True"
            )
        print(
            "control, a viewer connected to the peer: "
            f"{bool(select.select([listener], [], [], 0)[0])}"
        )
    return (
        is_ranked and ":" not in address,
        f"a client at 127.0.0.1 is assigned {address}, and is_ranked is {is_ranked}; expected an "
        "IPv4 address and True",
    )


run_test(check_address_family, seconds=40)
