"""The operator's actions and the faults that the extended audit adds."""

import random
import threading
import time

from extended_clients import ExtendedServer, ExtendedViewer, ExtendedWorkload
from faults import FaultInjector, register_fault
from testbed import AdminError


class OperatedWorkload(ExtendedWorkload):
    """Also runs one operator thread for each kind of lever."""

    def start(self):
        self.group_names = self.testbed.fetch_group_names()
        self.history.record_event("groups", group_names=self.group_names)
        self.call_until_success("PUT", "/v1/policy/copy-budget", {"copy_budget_percent": 100})
        super().start()
        for draw_lever in (
            self.draw_blocked_peer,
            self.draw_blocked_peer,
            self.draw_server_drain,
            self.draw_server_only_isp,
            self.draw_withdrawal,
            self.draw_traversal,
        ):
            threading.Thread(
                target=self.toggle_levers,
                args=[draw_lever, random.Random(self.random.random())],
                daemon=True,
            ).start()
        threading.Thread(
            target=self.inspect_titles, args=[random.Random(self.random.random())], daemon=True
        ).start()

    def call_until_success(self, method, path, body=None):
        """Returns whether the first attempt succeeded. Otherwise a timed-out attempt may still take
        effect later.
        """
        attempt_count = 0
        while not self.is_stopping:
            attempt_count += 1
            try:
                self.testbed.call_tracker(random.choice(self.testbed.trackers), method, path, body)
                return attempt_count == 1
            except AdminError:
                time.sleep(1)
        return False

    def draw_client(self, generator, client_class):
        return generator.choice(
            [
                client
                for client in list(self.clients.values())
                if isinstance(client, client_class) and client.slot_count
            ]
        )

    def draw_blocked_peer(self, generator):
        """Like each draw_* method for a lever, returns (lever, target, path element, seconds)."""
        peer_id = self.draw_client(generator, ExtendedViewer).peer_id
        return "excluded-sources", peer_id, f"{peer_id}?force=true", 25

    def draw_server_drain(self, generator):
        server = self.draw_client(generator, ExtendedServer)
        group_name = self.group_names.get(server.address)
        probe_groups = {
            self.group_names[client.address]
            for client in list(self.clients.values())
            if client.is_probe
        }
        if group_name and group_name not in probe_groups and generator.random() < 0.5:
            return "drained-groups", group_name, group_name, 25
        return "excluded-sources", server.peer_id, f"{server.peer_id}?force=true", 25

    def draw_server_only_isp(self, generator):
        isp_name = generator.choice(list(self.group_names.values())).split(":")[0]
        return "server-only-isps", isp_name, isp_name, 30

    def draw_withdrawal(self, generator):
        index = generator.randrange(1, 5)
        return "withdrawn-titles", self.title_ids[index], f"audit-{index}", 90

    def draw_traversal(self, generator):
        return "traversal", None, None, 20

    def toggle_levers(self, draw_lever, generator):
        while True:
            time.sleep(generator.uniform(10, 60))
            lever, target, element, seconds = draw_lever(generator)
            for state in ("on", "off"):
                if self.is_stopping:
                    return
                self.history.record_event("lever", lever=lever, target=target, state="changing")
                if lever == "traversal":
                    is_certain = self.call_until_success(
                        "PUT",
                        "/v1/policy/traversal",
                        {"traversal": "off" if state == "on" else "on"},
                    )
                else:
                    is_certain = self.call_until_success(
                        "PUT" if state == "on" else "DELETE", f"/v1/policy/{lever}/{element}"
                    )
                if not self.is_stopping and (is_certain or state == "on"):
                    self.history.record_event("lever", lever=lever, target=target, state=state)
                time.sleep(seconds if state == "on" else 0)

    def inspect_titles(self, generator):
        while not self.is_stopping:
            time.sleep(1)
            title_path = f"/v1/titles/audit-{generator.randrange(len(self.title_ids))}"
            reachability = generator.choice(
                ("unknown", "open", "independent_mapping", "dependent_mapping", "udp_blocked")
            )
            try:
                self.testbed.call_any_tracker(
                    "GET",
                    f"{title_path}/explanation?address={generator.choice(self.addresses)}"
                    f"&piece={generator.randrange(100)}&reachability={reachability}",
                )
                if generator.random() < 0.02:
                    self.testbed.call_any_tracker(
                        "PUT",
                        f"{title_path}/split",
                        {"partition_count": generator.randint(2, 6), "hour_count": 1},
                    )
                if generator.random() < 0.02:
                    self.testbed.call_any_tracker(
                        "PUT",
                        "/v1/policy/server-price",
                        {"server_price": generator.choice((0, 2, 2, 1000))},
                    )
            except AdminError as error:
                if "status 500" in str(error) or "status 400" in str(error):
                    print(error, flush=True)


class RelayedWorkload(OperatedWorkload):
    """All viewers are in one ISP, and most pairs cannot connect."""

    reachability_weights = (0, 0, 3, 1, 7, 1)

    def start(self):
        isp_names = {
            address: name.split(":")[0]
            for address, name in self.testbed.fetch_group_names().items()
        }
        isp_name = isp_names[self.addresses[0]]
        self.viewer_addresses = [each for each in self.addresses if isp_names[each] == isp_name]
        super().start()

    def draw_address(self):
        return self.random.choice(self.viewer_addresses)


class ExtendedFaultInjector(FaultInjector):
    @register_fault(is_tolerated=True)
    def wait_quietly(self):
        time.sleep(60)

    @register_fault(is_tolerated=True)
    def grow_shards_during_failover(self):
        self.testbed.run_admin_command("shard", "grow", len(self.workload.routes) + 2)
        self.sleep_between(0, 2)
        self.kill_leader()
        time.sleep(20)

    @register_fault(is_tolerated=True)
    def drain_leader(self):
        leader, _ = self.draw_leader()
        self.testbed.run_admin_command("node", "drain", leader.node_id)
        self.sleep_between(5, 15)
        self.testbed.run_admin_command("node", "resume", leader.node_id)
