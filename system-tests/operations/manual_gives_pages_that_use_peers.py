"""untrusted-account-certificate, gateway-key-missing: deployment.md, launch.md and web-gateway.md,
with the shipped units and configurations, give pages that use peers.

The test takes its commands, its distribution of secrets and its edits from those pages. Chromium
trusts one certificate, which stands for a public authority's. Two pages play with a login, the
second must get bytes from the first, and the shipped Prometheus jobs must reach every process.
There is no trigger to omit.
"""

import functools
import json
import os
import re
import shutil
import ssl
import threading
from collections.abc import Callable
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from documented_machines import Machine, find_code_block, install_release, read_document
from harness import chromium
from harness.builds import BUILD, PLAYER_MODULES, WEB_BUNDLE_PATH
from harness.http_client import send_json_request
from harness.identity_provider import IdentityProvider
from harness.network import set_host_records
from harness.processes import COMMAND_JAVA_OPTIONS, run_command, start_process
from harness.script import run_test
from harness.waiting import SetupError, poll_until, wait_until

ADDRESSES_BY_NAME = {
    "www.example.com": ["10.0.0.8"],
    "account.example.com": ["10.0.0.4"],
    "gateway.example.com": ["10.0.0.5"],
    "s1.video.example.com": ["10.0.1.1"],
}
PROMETHEUS_ADDRESS = "10.0.0.9:9090"
TARGET_COUNT = 6
PAGE = """<!doctype html><video muted autoplay></video>
<script src="hls.min.js"></script><script src="sowatch.min.js"></script>
<script>
  const video = document.querySelector("video");
  const getToken = () => location.hash.slice(1);
  const accountUrl = "https://account.example.com:7420";
  const sowatch = new Sowatch({ accountUrl, title: "movie", getToken });
  const hls = new Hls();
  sowatch.attachHls(hls);
  hls.loadSource(sowatch.url);
  hls.attachMedia(video);
  setInterval(() => {
    const record = { state: sowatch.state, seconds: video.currentTime };
    sendRecord(JSON.stringify({ ...record, ...sowatch.getStatistics() }));
  }, 500);
</script>"""


def run_script(script: str) -> str:
    return run_command("bash -ec", script)


def start_trackers() -> str:
    """Returns the commands that set the operator's variables."""
    for node_id in (1, 2, 3):
        machine = Machine("tracker", f"10.0.0.{node_id}")
        config = re.sub(r"(address: )10\.0\.0\.1", rf"\g<1>{machine.address}", machine.config)
        config = config.replace("node_id: 1", f"node_id: {node_id}")
        machine.config = config.replace("east-a", f"east-{node_id}")
        machine.restart_service()
    lines = find_code_block("deployment.md", "cluster init").splitlines()
    exports = "".join(f"{line}\n" for line in lines if line.startswith("export"))
    run_script("sowatch map generate .")
    # `status` exits with 3 until the new groups have formed.
    run_script("\n".join(lines).replace("sowatch status", "until sowatch status; do :; done"))
    return exports


def replace_sections(config: str, sections: str) -> str:
    for key in re.findall(r"(?m)^(\w+):", sections):
        config = re.sub(rf"(?m)^{key}:.*\n( .*\n)*", "", config)
    return config + sections


def start_site(public_files: list[Path]) -> None:
    Path("site").mkdir()
    Path("site/index.html").write_text(PAGE)
    shutil.copy(PLAYER_MODULES / "hls.js/dist/hls.min.js", "site")
    shutil.copy(BUILD.directory / WEB_BUNDLE_PATH, "site")
    handler = functools.partial(SimpleHTTPRequestHandler, directory="site")
    server = ThreadingHTTPServer((ADDRESSES_BY_NAME["www.example.com"][0], 443), handler)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(public_files[0], public_files[1])
    server.socket = context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()


def start_browser(certificate_file: Path) -> chromium.Chromium:
    key_hash = run_script(
        f"openssl x509 -in {certificate_file} -pubkey -noout | openssl pkey -pubin -outform der"
        " | openssl dgst -sha256 -binary | base64"
    )
    chromium.OPTIONS += f" --ignore-certificate-errors-spki-list={key_hash.strip()}"
    return chromium.Chromium()


def open_page(browser: chromium.Chromium, token: str) -> dict[str, Any]:
    """Returns the page's latest record, which the page keeps current."""
    record: dict[str, Any] = {}
    _, session_id = browser.open_window(browser.create_context(), record.update)
    browser.send_command("Page.navigate", session_id, url=f"https://www.example.com/#{token}")
    return record


def list_healthy_targets() -> list[str]:
    body = send_json_request(f"http://{PROMETHEUS_ADDRESS}/api/v1/query?query=up==1")[1]
    return sorted(sample["metric"]["instance"] for sample in body["data"]["result"])


def passes_check(check: Callable[[], object]) -> bool:
    try:
        check()
        return True
    except SetupError:
        return False


def check_pages() -> tuple[bool, str]:
    os.environ["SOWATCH_JAVA_OPTIONS"] = COMMAND_JAVA_OPTIONS
    chromium.add_default_route()
    # WebRTC uses the default route's address, so the pages' other connections must too.
    run_command("ip route add local 10.0.0.0/8 dev lo src 192.168.9.2")
    install_release()
    # Chromium adds a final dot to the name of a STUN server.
    set_host_records({f"{name} {name}.": value for name, value in ADDRESSES_BY_NAME.items()})
    provider = IdentityProvider()

    # deployment.md and launch.md
    run_script(find_code_block("deployment.md", "keys generate"))
    exports = start_trackers()
    server, account = Machine("server", "10.0.1.1"), Machine("account", "10.0.0.4")
    account.copy_files(Path(shutil.copy(provider.certificate_file, "login.crt")))
    login = {**provider.login, "trust_file": "/etc/sowatch/login.crt"}
    account.config = replace_sections(account.config, f"login: {json.dumps(login)}\n")
    server.restart_service()
    account.restart_service()
    Path("movie").mkdir()
    run_command(
        "ffmpeg -v error -nostdin -f lavfi -i testsrc2=size=320x180:rate=10 -t 240 -c:v libx264"
        " -preset ultrafast -g 40 -b:v 1M -f hls -hls_time 4 -hls_playlist_type vod movie/a.m3u8"
    )
    publish_command = find_code_block("deployment.md", "sowatch publish").splitlines()[0]
    server.run_script(exports + publish_command.replace("movie.mp4", "movie"))
    prometheus_config = "/opt/sowatch/deploy/monitoring/prometheus.yaml"
    monitor = Machine("account", "10.0.0.9")
    start_process(
        "prometheus",
        monitor.create_command(
            f"exec prometheus --config.file={prometheus_config}"
            f" --web.listen-address={PROMETHEUS_ADDRESS}"
        ),
    )

    # web-gateway.md
    gateway = Machine("web-gateway", "10.0.0.5")
    public_files = [Path("web-tls.pem"), Path("web-tls.key")]
    run_command("sowatch keys certificate", *public_files, "--host", ",".join(ADDRESSES_BY_NAME))
    run_script(re.findall(r"`(sowatch token gateway.*?)`", read_document("web-gateway.md"))[0])
    gateway.copy_files(Path("web-gateway.credential"))
    server.config = re.sub(r"(?m)^# (web_tls:|  )", r"\1", server.config)
    account.config = replace_sections(account.config, find_code_block("web-gateway.md", "web:"))
    for machine in (gateway, server, account):
        machine.copy_files(*public_files)
        machine.restart_service()
    poll_until(lambda: len(list_healthy_targets()) == TARGET_COUNT, 60, 1)
    wait_until(lambda: passes_check(lambda: run_script(exports + "sowatch status")), "status 0")

    start_site(public_files)
    browser = start_browser(public_files[0])
    first = open_page(browser, provider.issue_token("alice"))
    poll_until(lambda: first.get("seconds", 0) >= 20, 60, 1)
    second = open_page(browser, provider.issue_token("bob"))
    poll_until(lambda: second.get("peerBytes"), 90, 1)
    targets = list_healthy_targets()
    return bool(second.get("peerBytes")) and len(targets) == TARGET_COUNT, (
        f"states: {first.get('state')}, {second.get('state')}; the second page has"
        f" {second.get('peerBytes')} bytes from peers; Prometheus reaches {targets}"
    )


run_test(check_pages, seconds=200, cores=3)
