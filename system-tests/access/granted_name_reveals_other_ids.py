"""A request with a granted name learns nothing about another title's id.

The user's token grants only `film`. The user asks for that name with the ids of an available, a
withdrawn and a deleted title, and with an unused id. With --control, the name is not granted.
"""

from harness.http_client import send_request
from harness.script import IS_CONTROL, run_test
from jwks_support import JwksServer, issue_token, start_login_cluster, wait_for_credential

UNUSED_ID = 9999


def check_responses() -> tuple[bool, str]:
    cluster = start_login_cluster(JwksServer().login, 1)
    title_ids = {"unused": UNUSED_ID}
    cluster.publish_title("film", 100_000)
    for state in ("available", "withdrawn", "deleted"):
        name = f"secret-{state}"
        cluster.publish_title(name, 100_000)
        title_ids[state] = cluster.call_api("GET", f"/v1/titles/{name}")["title"]["id"]
    cluster.run_sowatch("title", "delete", "secret-deleted")
    cluster.run_sowatch("policy", "withdraw-title", "secret-withdrawn")
    token = issue_token("alice", sowatch_titles=["other" if IS_CONTROL else "film"])
    credential = wait_for_credential(cluster.account, token)
    headers = {"Authorization": f"Bearer {credential}", "Sowatch-Login": token}
    responses = {}
    for state, title_id in title_ids.items():
        url = f"{cluster.account.url}/v1/descriptor?title=film&id={title_id}"
        status, body = send_request(url, headers=headers)
        responses[state] = status, body.replace(str(title_id).encode(), b"ID")
    return len(set(responses.values())) == 1, str(responses)


run_test(check_responses, seconds=50, cores=0.5)
