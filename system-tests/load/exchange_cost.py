"""Lowers the capacity of trackers with ExchangeCostAgent."""

from pathlib import Path

from harness.builds import find_java_home
from harness.http_client import fetch_metrics
from harness.processes import run_command


def build_agent():
    tools = find_java_home() / "bin"
    run_command(f"{tools}/javac -d agent", Path(__file__).with_name("ExchangeCostAgent.java"))
    Path("manifest").write_text("Premain-Class: ExchangeCostAgent\n")
    run_command(f"{tools}/jar --create --file agent.jar --manifest manifest -C agent .")


def set_exchange_cost(tracker, microseconds):
    Path("new-cost").write_text(str(round(microseconds)))
    Path("new-cost").replace(f"{tracker.name}-cost")


def count_exchanges(tracker):
    metrics = fetch_metrics(f"{tracker.url}/metrics")
    return sum(value for name, value in metrics.items() if "exchanges_total" in name)


def attach_agent(tracker):
    set_exchange_cost(tracker, 0)
    tracker.java_options += f" -javaagent:{Path.cwd()}/agent.jar={Path.cwd()}/{tracker.name}-cost"
