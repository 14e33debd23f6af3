"""Partitions between trackers. Clients still reach every tracker."""

from collections.abc import Iterable

from harness.network import set_firewall
from harness.processes import run_command
from harness.tracker import Tracker
from harness.waiting import log_message


class Partition:
    """Drops the packets between each of `side` and each of `other_side`.

    Between trackers with hosts of their own, it drops all packets. On loopback it drops their TCP
    connections, or only those to `port`.
    """

    def __init__(
        self, side: Iterable[Tracker], other_side: Iterable[Tracker], port: int | None = None
    ) -> None:
        side, other_side = list(side), list(other_side)
        self._port = port
        self._links = {(one, other) for one in side for other in other_side}
        self._links |= {(other, one) for one, other in self._links}
        self._trackers = [*side, *other_side]
        names = [[tracker.name for tracker in trackers] for trackers in (side, other_side)]
        log_message(f"partition {names[0]} from {names[1]}")
        for source, target in self._links:
            if not source.host:
                self._drop_connections(source, target)
        self._update_hosts()

    def reconnect_trackers(self, trackers: Iterable[Tracker] | None = None) -> None:
        """Restores all the links of `trackers`, or else ends the partition."""
        selected = set(self._trackers if trackers is None else trackers)
        log_message(f"reconnect {sorted(tracker.name for tracker in selected)}")
        for source, target in [link for link in self._links if selected.intersection(link)]:
            self._links.remove((source, target))
            if not source.host:
                run_command(f"nft delete table ip {_get_table_name(source, target)}")
        self._update_hosts()

    def _update_hosts(self) -> None:
        for tracker in self._trackers:
            if tracker.host:
                sources = [source for source, target in self._links if target is tracker]
                rules = [f"ip saddr {source.address} drop" for source in sources]
                set_firewall(*rules, prefix=tracker.host.prefix, hook="prerouting")

    def _drop_connections(self, source: Tracker, target: Tracker) -> None:
        port_match = f"tcp dport {self._port}" if self._port else ""
        # The set also matches what the kernel retransmits after the sender has been killed.
        ruleset = f"""table ip {_get_table_name(source, target)} {{
            set connections {{ type ipv4_addr . inet_service . inet_service; flags dynamic; }}
            chain output {{
                type filter hook output priority 0
                meta skgid {source.group_id} ip daddr {target.address} {port_match} \
                    add @connections {{ ip daddr . tcp sport . tcp dport }}
                ip daddr . tcp sport . tcp dport @connections drop
                ip saddr . tcp dport . tcp sport @connections drop
            }}
        }}\n"""
        run_command("nft -f -", input_text=ruleset)


def _get_table_name(source: Tracker, target: Tracker) -> str:
    return f"partition_{source.group_id}_{target.group_id}"
