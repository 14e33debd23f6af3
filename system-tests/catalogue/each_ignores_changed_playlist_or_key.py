"""catalogue-3: `publish --each --replace` skips a title whose key file or playlist changed without
a change of length.

A library of two HLS titles is published. The operator corrects the 16-byte AES key of one, and the
audio language ("eng" to "deu") in the master playlist of the other, and publishes the library again
with --replace. New viewers must get the corrected files. With --control, each title is published by
a command of its own. Requires ffmpeg.
"""

import subprocess
import time
from pathlib import Path

from harness.script import IS_CONTROL, run_test
from harness.waiting import SetupError, log_message
from topology import start_cluster

CORRECT_KEY = bytes(range(16))
WRONG_KEY = bytes(range(16, 32))


def package_title(directory, *options):
    Path(directory).mkdir(parents=True, exist_ok=True)
    inputs = "-f lavfi -i testsrc=size=320x180:rate=25 -f lavfi -i sine -t 8 -g 50 -pix_fmt yuv420p"
    command = f"ffmpeg -nostdin -v error {inputs} -f hls -hls_time 2 -hls_playlist_type vod".split()
    subprocess.run([*command, *options], cwd=directory, check=True)


def check_corrected_library():
    cluster = start_cluster(tracker_count=1, shard_count=1)
    cluster.start_server(1)
    cluster.start_account_service()
    key_path, master_path = Path("library/encrypted/content.key"), Path(
        "library/dubbed/master.m3u8"
    )
    key_path.parent.mkdir(parents=True)
    key_path.write_bytes(CORRECT_KEY)
    Path("key-info").write_text("content.key\ncontent.key\n")
    package_title("library/encrypted", "-hls_key_info_file", "../../key-info", "index.m3u8")
    key_path.write_bytes(WRONG_KEY)
    streams = [
        "-map",
        "0:v",
        "-map",
        "1:a",
        "-var_stream_map",
        "v:0,agroup:audio a:0,agroup:audio,language:eng",
    ]
    package_title(
        "library/dubbed",
        *streams,
        "-b:v",
        "300k",
        "-master_pl_name",
        "master.m3u8",
        "stream_%v.m3u8",
    )
    cluster.run_sowatch("publish", "--each", "library")

    key_path.write_bytes(CORRECT_KEY)
    if 'LANGUAGE="eng"' not in master_path.read_text():
        raise SetupError(f'{master_path} lacks LANGUAGE="eng"')
    master_path.write_text(master_path.read_text().replace('LANGUAGE="eng"', 'LANGUAGE="deu"'))
    for paths in (
        [["library/dubbed"], ["library/encrypted"]] if IS_CONTROL else [["--each", "library"]]
    ):
        cluster.run_sowatch("publish", *paths, check=False)
        cluster.run_sowatch("publish", *paths, "--replace")
    time.sleep(10)

    stale_count = 0
    for path in (key_path, master_path):
        content = cluster.read_title(path.parent.name, path.name)
        if isinstance(content, str):
            raise SetupError(f"cannot read {path}: {content}")
        is_stale = content != path.read_bytes()
        log_message(f"a new viewer gets the {'old' if is_stale else 'corrected'} {path}")
        stale_count += is_stale
    return (
        stale_count == 0,
        f"{stale_count} of 2 titles play their old content after a successful --replace",
    )


run_test(check_corrected_library, seconds=35)
