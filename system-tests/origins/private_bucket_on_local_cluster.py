"""`cluster up --server-count 0` plays a title from a private bucket. It needs SeaweedFS."""

import json
from pathlib import Path

from harness.builds import BUILD
from harness.content import write_random_file
from harness.processes import run_sowatch, start_process
from harness.script import run_test
from harness.viewer import Viewer
from harness.waiting import wait_until
from hosts import ROOT, Bucket


def check_playback():
    content = write_random_file(ROOT / "film", 5_000_000)
    bucket = Bucket()
    bucket.upload_files()
    signing = [{"url_prefix": bucket.url, "s3_credentials_file": str(bucket.credentials_file)}]
    cluster = start_process(
        "cluster",
        [BUILD.launcher, *"cluster up --server-count 0 --directory local".split()],
        {"SOWATCH_ACCOUNT_ORIGIN_SIGNING": json.dumps(signing)},
    )
    wait_until(lambda: "Ctrl-C" in cluster.read_output(), "the cluster", 150)
    lines = Path("local/environment").read_text().splitlines()
    variables = dict(line.removeprefix("export ").split("=", 1) for line in lines)
    options = ["--s3-credentials-file", bucket.credentials_file]
    run_sowatch("publish", f"{bucket.url}/film", *options, environment=variables)
    status, body = Viewer("viewer", "film", [], variables, [], BUILD, 90).read_file(timeout_s=15)
    exit_status = run_sowatch("status", environment=variables, check=False).returncode
    return (
        body == content and exit_status == 0,
        f"HTTP status {status}, {len(body)} bytes; `status` exits with {exit_status}",
    )


run_test(check_playback, seconds=40, cores=3)
