"""How to deploy a cluster, and how an operator reaches it."""

import functools
import itertools
import json
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from harness import processes
from harness.account import ACCOUNT_PORT, AccountService
from harness.builds import BUILD, Build
from harness.content import write_random_file
from harness.disks import mount_tmpfs
from harness.network import Host, create_bridge
from harness.partitions import Partition
from harness.processes import COMMAND_JAVA_OPTIONS, Process, Result
from harness.server import SERVER_HEALTH_PORT, SERVER_PORT, Server
from harness.service import Service
from harness.tracker import (
    ADMIN_PORT,
    DATAGRAM_PORT,
    EXCHANGE_PORT,
    OPERATOR_CREDENTIAL_FILE,
    REPLICATION_PORT,
    Tracker,
)
from harness.viewer import Viewer
from harness.waiting import SetupError, log_message, poll_until, wait_until
from harness.web_gateway import WEB_GATEWAY_HEALTH_PORT, WEB_GATEWAY_PORT, WebGateway

KEY_FILE = "cluster.keys"
CERTIFICATE_FILE, TLS_KEY_FILE = "tls.pem", "tls.key"
ACCOUNT_CERTIFICATE_FILE, ACCOUNT_TLS_KEY_FILE = "account-tls.pem", "account-tls.key"
MAX_NODE_ID = 40
_group_ids = itertools.count(47001)
_process_numbers = itertools.count(1)


class Cluster:
    """Tracker N has the address `tracker_network`.N, and server N `server_network`.N.

    Secrets are created in the working directory when first needed, so a second cluster, which
    needs another `name`, has the same keys. `tracker_settings` are added to each tracker's
    configuration.
    """

    def __init__(
        self,
        name: str = "",
        *,
        uses_tls: bool = False,
        has_exchange: bool = False,
        has_hosts: bool = False,
        disk_mib: int | None = None,
        tracker_network: str = "127.0.10",
        server_network: str = "127.0.20",
        account_address: str = "127.0.0.1",
        java_options: Mapping[str, str] | None = None,
        build: Build = BUILD,
        **tracker_settings: Any,
    ) -> None:
        """`has_exchange` adds the HTTP exchange listeners, `has_hosts` gives each tracker a network
        namespace on one bridge, and `disk_mib` a tmpfs. `java_options` is keyed by role,
        "viewer" or "command".
        """
        self.name = name
        self.uses_tls = uses_tls
        self.has_exchange = has_exchange
        self.has_hosts = has_hosts
        self.disk_mib = disk_mib
        self.tracker_network = tracker_network
        self.server_network = server_network
        self.account_address = account_address
        self.java_options = dict(java_options or {})
        self.build = build
        self.tracker_settings = tracker_settings
        self.trackers: dict[int, Tracker] = {}
        self.servers: dict[int, Server] = {}
        self.account_services: list[AccountService] = []
        # The trackers whose URLs commands get. None stands for all.
        self.selected_trackers: Sequence[Tracker] | None = None
        if has_hosts:
            create_bridge(f"{tracker_network}.254/24")
        if not Path(KEY_FILE).exists():
            processes.run_sowatch("keys", "generate", "--key-file", KEY_FILE, build=build)
        self._derive_secret(OPERATOR_CREDENTIAL_FILE, "token", "operator")
        if uses_tls:
            hosts = [f"{tracker_network}.{number}" for number in range(1, MAX_NODE_ID + 1)]
            self._create_certificate(CERTIFICATE_FILE, TLS_KEY_FILE, hosts)

    def _derive_secret(self, file_name: str, *command: object) -> str:
        if not Path(file_name).exists():
            options = ["--key-file", KEY_FILE, "--output", file_name]
            processes.run_sowatch(*command, *options, build=self.build)
        return file_name

    def _create_certificate(self, certificate_file: str, key_file: str, hosts: list[str]) -> None:
        if not Path(certificate_file).exists():
            arguments = ["certificate", certificate_file, key_file, "--host", ",".join(hosts)]
            processes.run_sowatch("keys", *arguments, build=self.build)

    def _apply_java_options(self, service: Service) -> None:
        service.java_options = self.java_options.get(service.role, service.java_options)

    def stop_processes(self) -> None:
        for service in [*self.trackers.values(), *self.servers.values(), *self.account_services]:
            service.stop_process()

    # Trackers.

    def add_tracker(self, node_id: int, seed_ids: Iterable[int], **settings: Any) -> Tracker:
        """Configures a tracker, but does not start it."""
        address = f"{self.tracker_network}.{node_id}"

        def create_listener(port: int) -> dict[str, Any]:
            tls = {"certificate_file": CERTIFICATE_FILE, "key_file": TLS_KEY_FILE}
            return {"address": f"{address}:{port}", **({"tls": tls} if self.uses_tls else {})}

        config = {
            "node_id": node_id,
            "key_file": KEY_FILE,
            "seeds": {
                each: f"{self.tracker_network}.{each}:{REPLICATION_PORT}" for each in seed_ids
            },
            "datagram_address": f"{address}:{DATAGRAM_PORT}",
            "replication_address": f"{address}:{REPLICATION_PORT}",
            "admin": create_listener(ADMIN_PORT),
            **({"exchange": create_listener(EXCHANGE_PORT)} if self.has_exchange else {}),
            **self.tracker_settings,
            **settings,
        }
        secret_files = [KEY_FILE, *([CERTIFICATE_FILE, TLS_KEY_FILE] if self.uses_tls else [])]
        name = f"{self.name}tracker-{node_id}"
        tracker = Tracker(name, address, next(_group_ids), config, secret_files, self.build)
        self._apply_java_options(tracker)
        if self.has_hosts:
            tracker.host = Host(f"veth{node_id}")
            tracker.host.join_bridge(f"{address}/24")
        if self.disk_mib:
            mount_tmpfs(tracker.disk_directory, self.disk_mib)
        self.trackers[node_id] = tracker
        return tracker

    def add_trackers(self, tracker_count: int) -> list[Tracker]:
        """Configures the trackers from 1 to `tracker_count` as each other's seeds."""
        node_ids = range(1, tracker_count + 1)
        return [self.add_tracker(node_id, node_ids) for node_id in node_ids]

    def start_trackers(self, tracker_count: int = 3) -> list[Tracker]:
        trackers = self.add_trackers(tracker_count)
        self.found_cluster()
        return trackers

    def found_cluster(self, backup: Path | str | None = None) -> None:
        """Starts the trackers, which must be empty, and founds a ready cluster on them."""
        for tracker in self.trackers.values():
            if not tracker.is_running():
                tracker.start_process()
        self.run_init(backup)
        self.wait_until_ready()

    def run_init(self, backup: Path | str | None = None, check: bool = True) -> Result | None:
        """Founds a cluster on running, empty trackers."""
        has_init_command = _has_init_command(self.build)
        for tracker in self.trackers.values():
            wait_until(tracker.is_alive, f"the admin API of {tracker.name}", 120)
        if has_init_command:
            options = ["--from", backup] if backup else []
            return self.run_sowatch("cluster", "init", "--timeout", 120, *options, check=check)
        # The previous release founds a cluster by itself.
        self.wait_until_ready()
        return self.run_sowatch("restore", backup, "--yes", check=check) if backup else None

    def destroy_trackers(self) -> None:
        for tracker in self.trackers.values():
            tracker.destroy_node()

    def get_trackers(self, node_ids: Iterable[int]) -> list[Tracker]:
        return [self.trackers[node_id] for node_id in node_ids]

    def list_running_trackers(self) -> list[Tracker]:
        return [tracker for tracker in list(self.trackers.values()) if tracker.is_running()]

    def partition_trackers(self, *trackers: Tracker, port: int | None = None) -> Partition:
        """Cuts `trackers` off from the others."""
        others = [tracker for tracker in self.trackers.values() if tracker not in trackers]
        return Partition(trackers, others, port)

    def fetch_status(self, trackers: Iterable[Tracker] | None = None) -> Any:
        """Returns the first answer of `trackers`, by default the running ones, or None."""
        for tracker in trackers or self.list_running_trackers():
            if status := tracker.fetch_json("/v1/status", timeout_s=4):
                return status
        return None

    def require_status(self, trackers: Iterable[Tracker] | None = None) -> Any:
        if status := self.fetch_status(trackers):
            return status
        raise SetupError("no tracker answered GET /v1/status")

    def find_leader(
        self, group_id: str = "control", trackers: Iterable[Tracker] | None = None
    ) -> Tracker | None:
        groups = (self.fetch_status(trackers) or {}).get("groups", [])
        leader_ids = [group.get("leader_id") for group in groups if group["id"] == group_id]
        return self.trackers.get(leader_ids[0]) if leader_ids else None

    def wait_for_leader(self, group_id: str = "control") -> Tracker:
        return wait_until(lambda: self.find_leader(group_id), f"a leader of group {group_id}")

    def wait_until_ready(
        self, trackers: Iterable[Tracker] | None = None, timeout_s: float = 120
    ) -> None:
        """Waits until each of `trackers`, by default the running ones, reports all as ready."""
        selected = list(trackers or self.list_running_trackers())

        def is_ready(tracker: Tracker) -> bool:
            status = tracker.is_ready() and self.fetch_status([tracker])
            return bool(status and status["are_trackers_ready"])

        wait_until(lambda: all(map(is_ready, selected)), "ready trackers", timeout_s)

    def is_stable(self, member_ids: Iterable[int]) -> bool:
        """Returns whether the members are `member_ids`, all are ready, and no move is due."""
        members = self.get_trackers(member_ids)
        status = self.fetch_status(members)
        return bool(
            status
            and status["are_trackers_ready"]
            and status["is_balanced"]
            and {node["id"] for node in status["nodes"]} == {each.node_id for each in members}
            and all(node["health"] == "ready" for node in status["nodes"])
        )

    def wait_until_stable(
        self, member_ids: Iterable[int] | None = None, timeout_s: float = 120
    ) -> None:
        node_ids = list(member_ids or self.trackers)
        if not poll_until(lambda: self.is_stable(node_ids), timeout_s, 0.5):
            self.print_status()
            raise SetupError(f"trackers {node_ids} are not ready and balanced after {timeout_s} s")
        log_message(f"trackers {node_ids} are ready and balanced")

    # Servers and account services.

    def _get_tracker_section(self) -> tuple[dict[str, Any], list[str]]:
        """Returns a follower's `trackers` section, and the files that it names."""
        urls = [tracker.url for tracker in self.trackers.values()]
        if self.uses_tls:
            return {"urls": urls, "trust_file": CERTIFICATE_FILE}, [CERTIFICATE_FILE]
        return {"urls": urls}, []

    def add_server(self, server_id: int, **settings: Any) -> Server:
        """Configures a server, by default on content-ID, but does not start it."""
        address = f"{self.server_network}.{server_id}"
        credential_file = self._derive_secret(
            f"server-{server_id}.credential", "token", "server", "--id", server_id
        )
        access_keys_file = self._derive_secret("access.keys", "keys", "access")
        tracker_section, trust_files = self._get_tracker_section()
        content_directory = Path(settings.pop("content_directory", f"content-{server_id}"))
        content_directory.mkdir(exist_ok=True)
        config = {
            "listen_address": f"{address}:{SERVER_PORT}",
            "health_address": f"127.0.21.{server_id}:{SERVER_HEALTH_PORT}",
            "content_directory": str(content_directory.resolve()),
            "credential_file": credential_file,
            "access_keys_file": access_keys_file,
            "trackers": tracker_section,
            **settings,
        }
        secret_files = [credential_file, access_keys_file, *trust_files]
        server = Server(f"{self.name}server-{server_id}", config, secret_files, self.build)
        self._apply_java_options(server)
        self.servers[server_id] = server
        return server

    def start_server(self, server_id: int = 1, **settings: Any) -> Server:
        server = self.add_server(server_id, **settings)
        server.start_process()
        server.wait_until_ready()
        return server

    def add_account_service(self, **settings: Any) -> AccountService:
        """Configures an account service, but does not start it."""
        tracker_section, secret_files = self._get_tracker_section()
        config = {
            "listen_address": f"{self.account_address}:{ACCOUNT_PORT + len(self.account_services)}",
            "account_keys_file": self._derive_secret("account.keys", "keys", "account"),
            "trackers": tracker_section,
        }
        secret_files.append("account.keys")
        if self.uses_tls:
            files = [ACCOUNT_CERTIFICATE_FILE, ACCOUNT_TLS_KEY_FILE]
            self._create_certificate(files[0], files[1], [self.account_address])
            config["tls"] = {"certificate_file": files[0], "key_file": files[1]}
            secret_files += files
        name = f"{self.name}account-{len(self.account_services) + 1}"
        account = AccountService(name, {**config, **settings}, secret_files, self.build)
        self._apply_java_options(account)
        self.account_services.append(account)
        return account

    def start_account_service(self, **settings: Any) -> AccountService:
        account = self.add_account_service(**settings)
        account.start_process()
        account.wait_until_ready()
        return account

    def add_web_gateway(self, number: int) -> WebGateway:
        """Configures a web gateway on loopback, but does not start it."""
        credential_file = self._derive_secret("web-gateway.credential", "token", "gateway")
        tracker_section, trust_files = self._get_tracker_section()
        config = {
            "listen_address": f"127.0.30.{number}:{WEB_GATEWAY_PORT}",
            "health_address": f"127.0.30.{number}:{WEB_GATEWAY_HEALTH_PORT}",
            "credential_file": credential_file,
            "trackers": tracker_section,
        }
        name = f"{self.name}web-gateway-{number}"
        return WebGateway(name, config, [credential_file, *trust_files], self.build)

    def start_followers(
        self,
        server_count: int,
        server_settings: Mapping[str, Any] | None = None,
        **account_settings: Any,
    ) -> None:
        """Starts servers that share the directory `content`, and an account service."""
        services: list[Service] = [
            self.add_server(server_id, content_directory="content", **(server_settings or {}))
            for server_id in range(1, server_count + 1)
        ]
        services.append(self.add_account_service(**account_settings))
        for service in services:
            service.start_process()
        for service in services:
            service.wait_until_ready(150)

    @property
    def account(self) -> AccountService:
        return self.account_services[0]

    # The operator's commands.

    def get_environment(self, trackers: Iterable[Tracker] | None = None) -> dict[str, str]:
        """Returns the operator's variables. The content directory is the first server's."""
        selected = trackers or self.selected_trackers or self.trackers.values()
        content_directories = [server.content_directory for server in self.servers.values()]
        return {
            "SOWATCH_TRACKERS": ",".join(tracker.url for tracker in selected),
            "SOWATCH_CREDENTIAL_FILE": OPERATOR_CREDENTIAL_FILE,
            "SOWATCH_CONTENT_DIRECTORY": str([*content_directories, "content-1"][0]),
            **({"SOWATCH_TRUST_FILE": CERTIFICATE_FILE} if self.uses_tls else {}),
        }

    def run_sowatch(
        self, *arguments: object, trackers: Iterable[Tracker] | None = None, **options: Any
    ) -> Result:
        """Takes the options of processes.run_sowatch."""
        options["environment"] = {
            **self.get_environment(trackers),
            **options.get("environment", {}),
        }
        options.setdefault("build", self.build)
        options.setdefault("java_options", self.java_options.get("command", COMMAND_JAVA_OPTIONS))
        return processes.run_sowatch(*arguments, **options)

    def start_sowatch(
        self,
        *arguments: object,
        trackers: Iterable[Tracker] | None = None,
        prefix: Sequence[object] = (),
        java_options: str = COMMAND_JAVA_OPTIONS,
    ) -> Process:
        return processes.start_process(
            f"{arguments[0]}-{next(_process_numbers)}",
            [*prefix, self.build.launcher, *arguments],
            {"SOWATCH_JAVA_OPTIONS": java_options, **self.get_environment(trackers)},
        )

    def print_status(self, trackers: Iterable[Tracker] | None = None) -> Result:
        running_trackers = trackers or self.list_running_trackers()
        result = self.run_sowatch("status", trackers=running_trackers, check=False)
        print(result.stdout, flush=True)
        return result

    def call_api(self, method: str, path: str, body: object = None, **options: Any) -> Any:
        """Returns the first answer with status 200 of the running trackers."""
        response = None
        for tracker in self.list_running_trackers():
            response = tracker.call_api(method, path, body, **options)
            if response[0] == 200:
                return response[1]
        raise SetupError(f"{method} {path} failed on every tracker: {response}")

    def list_titles(self) -> list[tuple[int, str, str]]:
        """Returns (id, name, state) for each row of `title list --all`."""
        rows = json.loads(self.run_sowatch("title", "list", "--all", "--json").stdout)
        return [(row["title"]["id"], row["name"], row["state"]) for row in rows]

    def publish_title(
        self, name: str, byte_count: int, *options: object, file_name: str | None = None
    ) -> bytes:
        """Publishes and returns pseudorandom content, which is seeded by its file's name."""
        content = write_random_file(f"titles/{file_name or name}", byte_count, file_name or name)
        self.run_sowatch("publish", f"titles/{file_name or name}", "--name", name, *options)
        return content

    # Viewers.

    def start_viewer(
        self,
        title: str,
        *options: object,
        name: str | None = None,
        prefix: Sequence[object] = (),
        environment: Mapping[str, str] | None = None,
        build: Build | None = None,
        timeout_s: float = 90,
        account: AccountService | None = None,
    ) -> Viewer:
        """Starts `sowatch watch`, and waits until it has printed its URL or has exited."""
        account = account or self.account
        variables = {
            "SOWATCH_JAVA_OPTIONS": self.java_options.get("viewer", COMMAND_JAVA_OPTIONS),
            "SOWATCH_ACCOUNT": account.url,
            **(environment or {}),
        }
        if "tls" in account.config:
            options = ("--trust-file", account.config["tls"]["certificate_file"], *options)
        name = name or f"viewer-{next(_process_numbers)}"
        return Viewer(name, title, options, variables, prefix, build or self.build, timeout_s)

    def read_title(
        self, title: str, relative_path: str | None = None, **options: Any
    ) -> bytes | str:
        """Returns the bytes that a new viewer plays, or a string that describes its failure."""
        viewer = self.start_viewer(title, **options)
        status, body = viewer.read_file(relative_path)
        viewer.stop_process()
        return body if status == 200 else f"status {status}: {body[:200]!r}"


def delete_secrets() -> None:
    """Makes the next cluster use new keys."""
    for file in [*Path().glob("*.keys"), *Path().glob("*.credential")]:
        file.unlink()


@functools.cache
def _has_init_command(build: Build) -> bool:
    usage = processes.run_sowatch("cluster", "--help", build=build).stdout
    return re.search(r"^ +init ", usage, re.MULTILINE) is not None
