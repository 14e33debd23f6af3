"""`watch` plays through an identity provider's outage, and answers 403 within 60 s of a revocation.

The outage outlasts the viewer's token, credential and pass. With --control, the subject is not
revoked, and the title must keep playing.
"""

import base64
import json
import subprocess
import sys
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.processes import start_process
from harness.script import IS_CONTROL, run_test
from harness.waiting import require_condition, wait_until

CREDENTIAL_SECONDS = 120
OUTAGE_SECONDS = 150
PIECE_BYTES = 2_000_000
LOGIN = {"jwks_url": "http://127.0.0.1:7499/jwks.json", "issuer": "provider", "audience": "sowatch"}


def encode_bytes(content):
    return base64.urlsafe_b64encode(content).rstrip(b"=").decode()


def start_provider():
    subprocess.run(["openssl", "genrsa", "-out", "provider.key", "2048"], check=True)
    output = subprocess.check_output("openssl rsa -in provider.key -noout -modulus".split())
    modulus = bytes.fromhex(output.decode().partition("=")[2])
    Path("provider-files").mkdir()
    keys = [{"kty": "RSA", "n": encode_bytes(modulus), "e": "AQAB"}]
    Path("provider-files/jwks.json").write_text(json.dumps({"keys": keys}))
    arguments = "-m http.server 7499 --bind 127.0.0.1 --directory provider-files".split()
    return start_process("provider", [sys.executable, *arguments], {})


def write_token(validity_s):
    claims = {"iss": "provider", "aud": "sowatch", "sub": "alice", "sowatch_titles": "*"}
    parts = [{"alg": "RS256"}, {**claims, "exp": int(time.time()) + validity_s}]
    text = ".".join(encode_bytes(json.dumps(part).encode()) for part in parts)
    command = "openssl dgst -sha256 -sign provider.key".split()
    signature = subprocess.check_output(command, input=text.encode())
    Path("token").write_text(f"{text}.{encode_bytes(signature)}")


def check_playback():
    provider = start_provider()
    cluster = Cluster(shard_count=1)
    cluster.start_trackers(1)
    cluster.start_followers(1, credential_seconds=CREDENTIAL_SECONDS, login=LOGIN)
    content = cluster.publish_title("film", 30 * PIECE_BYTES, "--bitrate", 4)

    def start_viewer():
        write_token(20)
        viewer = cluster.start_viewer("film", "--login-token-file", "token")
        return viewer.url and viewer

    viewer = wait_until(start_viewer, "a viewer with the title")
    provider.stop_process()
    Path("token").unlink()
    for offset in range(0, len(content), PIECE_BYTES):
        status, body = viewer.read_range(offset, 1_000, timeout_s=10)
        if body != content[offset:][:1_000]:
            return False, f"status {status} at offset {offset} in the outage"
        time.sleep(OUTAGE_SECONDS * PIECE_BYTES / len(content))
    require_condition(viewer.is_running(), "the viewer exited")

    start_s = time.monotonic()
    if not IS_CONTROL:
        cluster.run_sowatch("subject", "revoke", "alice", "--wait", 0)
    while (status := viewer.read_range(0, 1_000)[0]) == 206 and time.monotonic() < start_s + 60:
        time.sleep(0.2)
    elapsed_s = time.monotonic() - start_s
    return status == (206 if IS_CONTROL else 403), f"status {status} after {elapsed_s:.1f} s"


run_test(check_playback, seconds=210, cores=0.5)
