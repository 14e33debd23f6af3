"""An identity provider: its JWKS over HTTPS, and its tokens."""

import base64
import json
import subprocess
import time
from pathlib import Path
from typing import Any

from harness.http_client import send_request
from harness.processes import Process, run_command, run_sowatch
from harness.waiting import wait_until

ISSUER, AUDIENCE = "provider", "sowatch"
HOST, PORT = "127.0.0.1", 7499


def encode_bytes(content: bytes) -> str:
    return base64.urlsafe_b64encode(content).rstrip(b"=").decode()


class IdentityProvider(Process):
    """Starts with the key `first`. `login` is the section of an account service's configuration."""

    def __init__(self) -> None:
        super().__init__("provider")
        self.directory = Path("provider").resolve()
        self.directory.mkdir()
        self.certificate_file = self.directory / "tls.pem"
        files = [self.certificate_file, self.directory / "tls.key"]
        run_sowatch("keys", "certificate", *files, "--host", HOST)
        self.login = {
            "jwks_url": f"https://{HOST}:{PORT}/jwks.json",
            "trust_file": str(self.certificate_file),
            "issuer": ISSUER,
            "audience": AUDIENCE,
        }
        self.publish_keys("first")
        self.start_process()

    def start_process(self) -> None:
        command = f"openssl s_server -quiet -WWW -accept {HOST}:{PORT} -cert tls.pem -key tls.key"
        self.start_command(command.split(), cwd=self.directory)
        wait_until(lambda: send_request(self.login["jwks_url"])[0] == 200, "the JWKS")

    def _get_key_file(self, key_id: str) -> Path:
        key_file = self.directory / f"{key_id}.key"
        if not key_file.exists():
            run_command("openssl genrsa -out", key_file, 2048)
        return key_file

    def publish_keys(self, *key_ids: str) -> None:
        keys = []
        for key_id in key_ids:
            output = run_command("openssl rsa -noout -modulus -in", self._get_key_file(key_id))
            modulus = encode_bytes(bytes.fromhex(output.partition("=")[2]))
            keys.append({"kty": "RSA", "kid": key_id, "n": modulus, "e": "AQAB"})
        (self.directory / "jwks.new").write_text(json.dumps({"keys": keys}))
        (self.directory / "jwks.new").replace(self.directory / "jwks.json")

    def issue_token(
        self, subject: str, validity_s: int = 7200, key_id: str = "first", **claims: Any
    ) -> str:
        defaults = {"iss": ISSUER, "aud": AUDIENCE, "sub": subject, "sowatch_titles": "*"}
        expiry = {"exp": int(time.time()) + validity_s}
        parts = [{"alg": "RS256", "kid": key_id}, {**defaults, **expiry, **claims}]
        text = ".".join(encode_bytes(json.dumps(part).encode()) for part in parts)
        command = ["openssl", "dgst", "-sha256", "-sign", str(self._get_key_file(key_id))]
        return f"{text}.{encode_bytes(subprocess.check_output(command, input=text.encode()))}"

    def write_token(self, subject: str, **options: Any) -> list[str]:
        """Returns the options with which `watch` reads the token."""
        Path(f"{subject}.jwt").write_text(self.issue_token(subject, **options))
        return ["--login-token-file", f"{subject}.jwt"]
