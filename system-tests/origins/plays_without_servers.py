"""A file, an HLS and a DASH title that stay on an origin play exactly on a cluster without servers,
and a later viewer gets most of its bytes from the first. The variant `s3` needs SeaweedFS.
"""

import time

from harness.content import write_random_file
from harness.script import VARIANT, run_test
from harness.waiting import log_message
from hosts import ROOT, Bucket, Nginx, encode_ladder, find_leaks, find_wrong_files, read_frames
from hosts import start_cluster

FILE_BYTES = 24_000_000


def check_playback():
    content = write_random_file(ROOT / "film.bin", FILE_BYTES)
    encode_ladder("ladder", 30)
    nginx = Nginx("127.0.30.1")
    url, options, signing = nginx.url, [], []
    if VARIANT == "s3":
        bucket = Bucket()
        bucket.upload_files()
        url, options = bucket.url, ["--s3-credentials-file", bucket.credentials_file]
        signing = [{"url_prefix": url, "s3_credentials_file": str(bucket.credentials_file)}]
    cluster = start_cluster(origin_signing=signing)
    cluster.run_sowatch("publish", f"{url}/film.bin", "--bitrate", 4, *options)
    problems = []
    for name, entry in (("hls", "master.m3u8"), ("dash", "manifest.mpd")):
        cluster.run_sowatch("publish", f"{url}/ladder/{entry}", "--name", name, *options)
        viewer = cluster.start_viewer(name)
        if read_frames(viewer.get_url()) != read_frames(f"{nginx.url}/ladder/{entry}"):
            problems.append(f"ffmpeg plays other frames of {name}")
        problems += find_wrong_files(viewer, "ladder")
        viewer.stop_process()

    first = cluster.start_viewer("film.bin")
    if first.read_file() != (200, content):
        problems.append("the first viewer got other bytes")
    time.sleep(12)  # For its next report.
    second = cluster.start_viewer("film.bin")
    for offset in range(0, FILE_BYTES, 1_000_000):
        if second.read_range(offset, 1_000_000) != (206, content[offset:][:1_000_000]):
            problems.append(f"the second viewer got other bytes at {offset}")
        time.sleep(1)
    statistics = second.stop_with_statistics()
    log_message(str(statistics))
    samples = [tracker.fetch_metrics() for tracker in cluster.trackers.values()]

    def sum_metric(name):
        key = f"sowatch_tracker_{name}"
        return sum(sample[key] for sample in samples if key in sample)

    if statistics["peer_bytes"] < 0.7 * FILE_BYTES:
        problems.append("peers served too little")
    if sum_metric('delivered_bytes_total{source="direct"}') < FILE_BYTES:
        problems.append("the origin's bytes were not reported")
    if sum_metric('refusals_total{reason="no_source"}') or sum_metric("unserved_titles"):
        problems.append("the trackers count a title as without a source")
    if cluster.print_status().returncode:
        problems.append("status fails")
    problems += find_leaks("X-Amz-Signature") + find_leaks(Bucket.secret)
    return not problems, f"{statistics['peer_bytes']} bytes from the peer; problems: {problems}"


run_test(check_playback, seconds=90, cores=2, variants=("s3",))
