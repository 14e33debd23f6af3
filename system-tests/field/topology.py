"""This area's cluster.
"""

from pathlib import Path

from harness.cluster import Cluster
from harness.processes import run_command, run_sowatch

SMALL_HEAP_OPTIONS = dict.fromkeys(
    ["tracker", "server", "account", "viewer", "command"],
    "-Xms32m -Xmx384m -XX:TieredStopAtLevel=1",
)
CLOCK_LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *result) {
  int status = syscall(SYS_clock_gettime, clock_id, result);
  if (status == 0 && clock_id == CLOCK_REALTIME) result->tv_sec += CLOCK_OFFSET_S;
  return status;
}
"""


def start_tracker(**options):
    """Returns a cluster of one tracker with one shard."""
    cluster = Cluster(shard_count=1, **options)
    cluster.start_trackers(1)
    return cluster


def start_cluster(**options):
    """Like start_tracker, but adds a server and an account service."""
    cluster = start_tracker(**options)
    cluster.start_server()
    cluster.start_account_service()
    return cluster


def publish_path(cluster, path, *options):
    """Returns the command's output once viewers can open the title."""
    output = cluster.run_sowatch("publish", path, *options).stdout
    cluster.account.wait_for_descriptor(path)
    return output


def start_public_account_service(cluster, host_name, listen_address, **settings):
    """Starts an account service whose certificate, account.pem, is for `host_name`."""
    if not Path("account.pem").exists():
        run_sowatch("keys", "certificate", "account.pem", "account.key", "--host", host_name)
    tls = {"certificate_file": "account.pem", "key_file": "account.key"}
    account = cluster.add_account_service(listen_address=listen_address, tls=tls, **settings)
    for file_name in tls.values():
        account.install_file(file_name)
    account.start_process()
    return account


def shift_wall_clock(service, offset_s):
    """Takes effect at the service's next start. Requires gcc."""
    library = Path(f"clock-{service.role}.so").resolve()
    Path("clock.c").write_text(CLOCK_LIBRARY_SOURCE)
    run_command(f"gcc -shared -fPIC -DCLOCK_OFFSET_S={offset_s} -o {library.name} clock.c")
    service.environment["LD_PRELOAD"] = str(library)
