"""service-variables: each role must start in a Kubernetes pod beside Services named
sowatch-tracker, sowatch-server and sowatch-account.

By default, the kubelet gives every container variables such as NAME_SERVICE_HOST and NAME_PORT for
each Service of its namespace. With --control, the Services are named video-ROLE.
"""

from harness.cluster import Cluster
from harness.script import IS_CONTROL, run_test
from harness.waiting import log_message, require_condition, wait_until
from topology import SMALL_HEAP_OPTIONS

SERVICE_PREFIX = "VIDEO" if IS_CONTROL else "SOWATCH"
PORTS_BY_ROLE = {"tracker": 7402, "server": 7410, "account": 7420}
CLUSTER_IP = "127.0.96.10"


def list_service_variables(role, port):
    name = f"{SERVICE_PREFIX}_{role.upper()}"
    return [
        f"{name}_SERVICE_HOST={CLUSTER_IP}",
        f"{name}_SERVICE_PORT={port}",
        f"{name}_PORT=tcp://{CLUSTER_IP}:{port}",
        f"{name}_PORT_{port}_TCP=tcp://{CLUSTER_IP}:{port}",
        f"{name}_PORT_{port}_TCP_PROTO=tcp",
        f"{name}_PORT_{port}_TCP_PORT={port}",
        f"{name}_PORT_{port}_TCP_ADDR={CLUSTER_IP}",
    ]


def start_role(cluster, service):
    """Returns True once the role is ready, or False if its process has exited."""
    service.start_process()
    wait_until(lambda: not service.is_running() or service.is_alive(), service.name)
    if service.role == "tracker" and service.is_running():
        cluster.run_init()
    return service.is_started_successfully()


def check_roles():
    cluster = Cluster(shard_count=1, java_options=SMALL_HEAP_OPTIONS)
    services = [*cluster.add_trackers(1), cluster.add_server(1), cluster.add_account_service()]
    variables = [
        each for role, port in PORTS_BY_ROLE.items() for each in list_service_variables(role, port)
    ]
    started_count = 0
    for service in services:
        service.prefix = ["env", *variables]
        if start_role(cluster, service):
            started_count += 1
            continue
        log_message(f"{service.role} exited: {service.read_last_log_line()}")
        # The next role needs this one, and the restart shows that the variables were the cause.
        service.prefix = []
        require_condition(
            start_role(cluster, service),
            f"the {service.role} does not start without the variables either",
        )
    return started_count == 3, f"{started_count} of 3 roles start"


run_test(check_roles, seconds=20)
