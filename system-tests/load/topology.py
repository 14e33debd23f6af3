"""This area's cluster: three trackers with three shards, under the load of `sowatch lab run`."""

import os

from harness.cluster import Cluster
from harness.http_client import fetch_metrics
from harness.lab import Lab
from harness.processes import run_command
from harness.waiting import require_condition

SEED = os.environ.get("SEED", 1)


def describe_world(title_count, slot_count):
    """Returns a scenario's network, catalogue and 20 servers."""
    server_class = f"clusters: 20, machines: 1, slots: {slot_count}, uplink_mbit: {10 * slot_count}"
    return (
        f"network: {{groups: 300, isps: 20}}\n"
        f"catalogue: {{titles: {title_count}}}\n"
        f"servers: {{classes: {{standard: {{{server_class}}}}}}}\n"
    )


def start_cluster(heap):
    # Without segmentation offload, filters and captures see every datagram.
    run_command("ip link set lo gso_max_segs 1")
    cluster = Cluster(
        java_options={"tracker": f"-Xms{heap} -Xmx{heap} -XX:ActiveProcessorCount=2"}, shard_count=3
    )
    cluster.start_trackers()
    return cluster


def start_lab(cluster, scenario_text, heap, *options, thread_count=2):
    java_options = f"-Xms{heap} -Xmx{heap} -XX:+AlwaysPreTouch"
    return Lab(
        cluster,
        describe_world(200, 3000) + scenario_text,
        java_options,
        "--seed",
        SEED,
        "--threads",
        thread_count,
        *options,
    )


def create_pinned_cluster(heap, shard_count=3, **options):
    """Configures trackers on the upper half of the cores, and moves the test to the lower half.

    Returns the cluster and its cores.
    """
    cores = sorted(os.sched_getaffinity(0))
    require_condition(len(cores) >= 2, f"expected at least 2 cores, got {len(cores)}")
    generator_core_count = int(os.environ.get("GENERATOR_CPU_COUNT", len(cores) // 2))
    os.sched_setaffinity(0, cores[:generator_core_count])
    java_options = (
        f"-Xms{heap} -Xmx{heap} -XX:+AlwaysPreTouch -XX:+UseG1GC -XX:ActiveProcessorCount=2"
    )
    cluster = Cluster(java_options={"tracker": java_options}, shard_count=shard_count, **options)
    for tracker in cluster.add_trackers(3):
        pin_tracker(tracker, cores[generator_core_count:])
    return cluster, cores[generator_core_count:]


def pin_tracker(tracker, cores):
    tracker.prefix = ["taskset", "--cpu-list", ",".join(map(str, cores))]


def start_pinned_lab(cluster, scenario_text, heap):
    """The lab runs on the test's cores."""
    java_options = f"-Xms{heap} -Xmx{heap} -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages"
    thread_count = max(1, len(os.sched_getaffinity(0)) - 1)
    return Lab(
        cluster,
        describe_world(400, 8000) + scenario_text,
        java_options,
        "--seed",
        SEED,
        "--threads",
        thread_count,
    )


def run_status(cluster):
    """Returns the exit status of `sowatch status`, which yields to the load generator."""
    prefix = ["taskset", "--cpu-list", min(os.sched_getaffinity(0)), "nice"]
    return cluster.run_sowatch("status", check=False, prefix=prefix).returncode


def list_led_groups(tracker):
    metrics = fetch_metrics(f"{tracker.url}/metrics", timeout_s=2)
    return [
        name.split('"')[1] for name, value in metrics.items() if "group_is_leader" in name and value
    ]
