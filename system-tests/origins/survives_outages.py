"""A title that is open plays on after one of its two origins and all of Sowatch have been killed.

The variant `s3` has the bucket as its remaining origin, and so needs the signature of every file.
With --control, nothing is killed.
"""

import time

from harness.script import IS_CONTROL, VARIANT, run_test
from harness.waiting import require_condition
from hosts import Bucket, Nginx, encode_ladder, find_wrong_files, start_cluster

MAX_READ_SECONDS = 4


def check_playback():
    encode_ladder("ladder", 60)
    first = Nginx("127.0.30.1")
    second, signing, options = Nginx("127.0.30.2"), [], []
    if VARIANT == "s3":
        second = Bucket()
        second.upload_files()
        signing = [{"url_prefix": second.url, "s3_credentials_file": str(second.credentials_file)}]
        options = ["--s3-credentials-file", second.credentials_file]
    cluster = start_cluster(origin_signing=signing)
    urls = [f"{origin.url}/ladder/master.m3u8" for origin in (first, second)]
    # Small pieces make the manifest too large to be fetched before the title opens.
    options += ["--piece-bytes", 65_536, "--name", "film"]
    cluster.run_sowatch("publish", urls[0], "--mirror", urls[1], *options)
    viewer = cluster.start_viewer("film")
    require_condition(not find_wrong_files(viewer, "ladder", "*-00001.m4s"), "no start")
    time.sleep(2)
    problems, durations = [], []
    for fault, pattern in ((first.stop_process, "*0000[2-9]"), (cluster.stop_processes, "*002?")):
        if not IS_CONTROL:
            fault()
        start_time = time.monotonic()
        problems += find_wrong_files(viewer, "ladder", f"{pattern}.m4s")
        durations.append(round(time.monotonic() - start_time, 1))
    return (
        not problems and max(durations) < MAX_READ_SECONDS,
        f"seconds for the reads after each fault: {durations}; problems: {problems}",
    )


run_test(check_playback, seconds=45, cores=2, variants=("s3",))
