"""Hosts with network namespaces of their own, firewalls and name resolution."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from harness.processes import run_command

BRIDGE = "bridge0"


def set_firewall(*rules: str, prefix: Sequence[str] = (), hook: str = "input") -> None:
    """Replaces the nftables rules of `hook`, in the namespace that `prefix` enters."""
    table = f"table inet {hook}_faults"
    chain = "\n".join([f"chain faults {{ type filter hook {hook} priority 0", *rules, "}"])
    ruleset = f"add {table}\ndelete {table}\n{table} {{\n{chain}\n}}\n"
    run_command("nft -f -", prefix=prefix, input_text=ruleset)


def add_local_addresses(address_with_length: str) -> None:
    """Makes a whole IPv4 prefix, such as 10.0.0.254/8, local to the test's namespace."""
    run_command(f"ip address add {address_with_length} dev lo")


def create_bridge(address_with_length: str) -> None:
    # Without a fixed MAC address, a bridge takes the lowest of its ports', which changes.
    run_command(f"ip link add name {BRIDGE} address 02:00:00:77:00:fe type bridge")
    run_command(f"ip address add {address_with_length} dev {BRIDGE}")
    run_command(f"ip link set {BRIDGE} up")


def set_host_records(addresses_by_name: Mapping[str, Sequence[str]]) -> None:
    """Replaces /etc/hosts in the test's mount namespace."""
    records = "".join(
        f"{address} {host_name}\n"
        for host_name, addresses in addresses_by_name.items()
        for address in addresses
    )
    Path("hosts").write_text(f"127.0.0.1 localhost\n{records}")
    run_command("mount --bind hosts /etc/hosts")


class Host:
    """A network namespace with the interface eth0, whose peer in the test's namespace is `name`."""

    def __init__(self, name: str) -> None:
        self.name = name
        namespace_file = Path(f"{name}.netns").resolve()
        namespace_file.touch()
        self.prefix = ["nsenter", f"--net={namespace_file}"]
        run_command("unshare", f"--net={namespace_file}", "true")
        run_command(f"ip link add name {name} type veth peer name eth0 netns", namespace_file)
        run_command(f"ip link set {name} up")
        for interface in ("lo", "eth0"):
            self.run_command(f"ip link set {interface} up")

    def run_command(self, text: str) -> str:
        return run_command(text, prefix=self.prefix)

    def join_bridge(self, address_with_length: str) -> None:
        """Connects the host to the bridge, and replaces its address."""
        run_command(f"ip link set {self.name} master {BRIDGE}")
        self.run_command("ip address flush dev eth0")
        self.run_command(f"ip address add {address_with_length} dev eth0")

    def set_firewall(self, *rules: str) -> None:
        set_firewall(*rules, prefix=self.prefix)
