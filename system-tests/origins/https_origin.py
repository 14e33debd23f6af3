"""An origin's certificate must be trusted and have its host, for the publisher and for the viewer.
The account service uses another certificate.
"""

from pathlib import Path

from harness.cluster import Cluster
from harness.content import write_random_file
from harness.processes import run_sowatch
from harness.script import run_test
from hosts import ROOT, Nginx


def check_certificates():
    content = write_random_file(ROOT / "film", 5_000_000)
    certificate, key = Path("origin.pem").resolve(), Path("origin.key").resolve()
    run_sowatch("keys", "certificate", certificate, key, "--host", "127.0.30.1")
    Nginx(
        "127.0.30.1", f"listen 8443 ssl; ssl_certificate {certificate}; ssl_certificate_key {key};"
    )
    cluster = Cluster(uses_tls=True, shard_count=1)
    cluster.start_trackers(1)
    cluster.start_account_service()
    trust = ["--origin-trust-file", certificate]
    problems = []
    for host, options in (("127.0.30.1", []), ("127.0.30.2", trust)):
        result = cluster.run_sowatch("publish", f"https://{host}:8443/film", *options, check=False)
        if not result.returncode or "cannot connect" in result.stderr:
            problems.append(f"publish from {host} with {options}: {result.stderr}")
    cluster.run_sowatch("publish", "https://127.0.30.1:8443/film", *trust)
    viewer = cluster.start_viewer("film")
    if viewer.read_file(timeout_s=3)[0] == 200 or "not trusted" not in viewer.read_log():
        problems.append("a viewer accepts an unknown certificate, or does not say why it waits")
    if cluster.start_viewer("film", *trust).read_file() != (200, content):
        problems.append("a viewer that trusts the certificate gets other bytes")
    return not problems, f"problems: {problems}"


run_test(check_certificates, seconds=30, cores=1)
