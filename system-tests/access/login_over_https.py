"""The login follows docs/launch.md with a JWKS over HTTPS: entitlements, invalid tokens, a rotation
of keys, a restart during the provider's outage, and revocations of the subjects that providers use.
"""

import json
import time

from harness.http_client import send_json_request
from harness.script import run_test
from harness.waiting import poll_until
from topology import TITLE, User, request_credential, start_cluster

SUBJECTS = [
    "auth0|5f7c",
    "a+b@example.com",
    "https://id.example/u/1?x=%2F#y",
    "..",
    "Zoë 日本",
    "a;b",
]
INVALID_CLAIMS = [
    {"iss": "provider/"},
    {"aud": "other"},
    {"aud": None},
    {"validity_s": -45},
    {"exp": None},
    {"nbf": 4_000_000_000},
    {"sub": ""},
    {"sub": None},
    {"key_id": "unpublished"},
]
PATTERNS = [
    ("film", 200),
    (["other", "fi*"], 200),
    ("film*", 200),
    ("fil", 403),
    ("Film", 403),
    ("f*m", 403),
    ("film/*", 403),
    ("", 403),
    ([], 403),
    (None, 403),
]


def check_login():
    cluster, provider = start_cluster(tracker_count=1)
    account, problems = cluster.account, []
    cluster.publish_title(TITLE, 20_000, "--bitrate", 1)
    cluster.publish_title("other", 20_000, "--bitrate", 1)
    users = [User(cluster, provider, subject) for subject in SUBJECTS]
    user = User(cluster, provider, "alice")

    def expect_status(description, expected, **options):
        user.token = provider.issue_token("alice", **options)
        if (status := user.request_descriptor(account)[0]) != expected:
            problems.append(f"{description}: status {status}, expected {expected}")

    for claims in INVALID_CLAIMS:
        expect_status(claims, 401, **claims)
    expect_status("another subject's token", 401, sub="bob")
    expect_status("several audiences", 200, aud=["other", "sowatch"])
    for pattern, expected in PATTERNS:
        expect_status(pattern, expected, sowatch_titles=pattern)
    token = provider.issue_token("alice", sowatch_titles="other")
    headers = {"Authorization": f"Bearer {user.credential}", "Sowatch-Login": token}
    title_id = user.descriptor["title"]["id"]
    for method, path in (
        ("GET", f"descriptor?title=other&id={title_id}"),
        ("GET", f"descriptor?id={title_id}"),
        ("POST", f"credentials?title={TITLE}"),
        ("POST", f"credentials?title=other&id={title_id}"),
    ):
        _, body = send_json_request(f"{account.url}/v1/{path}", method, headers=headers)
        if user.descriptor["manifest_digest"] in json.dumps(body):
            problems.append(f"{path} gives a title that the token does not grant")

    provider.publish_keys("second")
    expect_status("a new key", 200, key_id="second")
    expect_status("a removed key", 401)
    provider.stop_process()
    account.stop_process()
    account.start_process()
    account.wait_until_ready()
    expect_status("a restart in an outage", 200, key_id="second")
    expect_status("an expired token in an outage", 200, key_id="second", validity_s=-600)
    expect_status("a token beyond the grace", 401, key_id="second", validity_s=-15_000)
    expect_status("a removed key in an outage", 503)
    if request_credential(account, provider.issue_token("alice", -600, "second"))[0] != 401:
        problems.append("an expired token gets a first credential")
    provider.publish_keys("first", "second")
    provider.start_process()
    poll_until(lambda: users[0].probe_account(account), 15)
    expect_status("an expired token after the outage", 401, key_id="second", validity_s=-600)

    for each in users:
        cluster.run_sowatch("subject", "revoke", "--wait", 0, "--", each.subject)
    listed = json.loads(cluster.run_sowatch("subject", "list", "--json").stdout)["subjects"]
    if sorted(listed) != sorted(SUBJECTS):
        problems.append(f"the revoked subjects are {listed}")
    for each in users:
        if not poll_until(lambda: each.probe_account(account) is False, 60):
            problems.append(f"{each.subject} is not refused")
    expect_status("a subject that is not revoked", 200)
    provider.publish_keys("second")
    time.sleep(70)
    expect_status("a removed key, without a request for a new one", 401)
    return not problems, f"problems: {problems}"


run_test(check_login, seconds=120, cores=0.5)
