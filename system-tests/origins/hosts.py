"""Origins on loopback, and the titles that the tests put on them."""

import hashlib
import shutil
from pathlib import Path

from harness.cluster import Cluster
from harness.http_client import send_request
from harness.processes import Process, run_command, start_process
from harness.viewer import Viewer
from harness.waiting import require_condition, wait_until

ROOT = Path("www")


class Nginx(Process):
    """Serves ROOT at `url`. `directives` go into its server block."""

    def __init__(self, address: str, directives: str = "") -> None:
        super().__init__(f"nginx-{address}")
        self.address = address
        self.url = f"http://{address}:8080"
        self.access_log = Path(f"{self.name}-access.log").resolve()
        self.start_server(directives)

    def start_server(self, directives: str = "") -> None:
        self.stop_process()
        ROOT.mkdir(exist_ok=True)
        config_file = Path(f"{self.name}.conf").resolve()
        kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        config_file.write_text(
            f"""daemon off; master_process off; pid {config_file}.pid; events {{}}
            http {{
              {" ".join(f"{kind}_temp_path {Path.cwd()};" for kind in kinds)}
              log_format sizes '$body_bytes_sent $status $request_uri';
              access_log {self.access_log} sizes;
              server {{ listen {self.address}:8080; root {ROOT.resolve()}; {directives} }}
            }}"""
        )
        self.start_command(["nginx", "-e", "stderr", "-c", config_file])
        wait_until(lambda: send_request(f"{self.url}/absent")[0], self.name)

    def count_sent_bytes(self) -> int:
        return sum(int(line.split()[0]) for line in self.access_log.read_text().splitlines())


class Bucket:
    """The private bucket `media` of SeaweedFS, which checks signatures as S3 does."""

    url = "http://127.0.30.9:8333/media"
    key_id, secret = "viewer-key-id", "Zq8x0secret0of0the0bucket"

    def __init__(self) -> None:
        executable = shutil.which("weed")
        require_condition(executable, "SeaweedFS (weed) is not on PATH")
        self.credentials_file = Path("s3.credentials").resolve()
        self.credentials_file.write_text(f"{self.key_id}:{self.secret}\n")
        Path("weed/data").mkdir(parents=True)
        Path("weed/s3.json").write_text(
            '{"identities": [{"name": "owner", "actions": ["Admin", "Read", "Write"],'
            f' "credentials": [{{"accessKey": "{self.key_id}", "secretKey": "{self.secret}"}}]}}]}}'
        )
        # SeaweedFS names its Unix sockets /tmp/seaweedfs-*-PORT.sock, so concurrent tests would
        # share one filer. It gets a private /tmp, which would hide an executable installed there.
        shutil.copy(str(executable), "weed/weed")
        script = (
            "mount --bind weed /tmp && cd /tmp && exec ./weed server -ip=127.0.30.9 -dir=data -s3"
            " -s3.config=s3.json -master.telemetry=false -master.volumeSizeLimitMB=100"
        )
        self.process = start_process("weed", ["unshare", "--mount", "sh", "-c", script])
        wait_until(lambda: send_request(self.url)[0] == 403, "SeaweedFS", 90)
        self._send_signed("-X", "PUT", self.url)

    def _send_signed(self, *arguments: object) -> None:
        options = "curl -sSf --retry 5 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 -H"
        header = "x-amz-content-sha256: UNSIGNED-PAYLOAD"
        run_command(options, header, "--user", f"{self.key_id}:{self.secret}", *arguments)

    def upload_files(self) -> None:
        for file in list_files(ROOT):
            self._send_signed("-T", ROOT / file, f"{self.url}/{file}")


def encode_ladder(name: str, seconds: int) -> None:
    """Writes two video renditions and one of audio, as HLS and DASH, to ROOT/name."""
    (ROOT / name).mkdir(parents=True)
    run_command(
        "ffmpeg -v error -f lavfi -i testsrc2=size=320x180:rate=25,noise=alls=60:allf=t"
        f" -f lavfi -i sine -t {seconds} -map 0 -map 0 -map 1 -c:v libx264 -preset ultrafast -g 50"
        " -b:v:0 3M -b:v:1 600k -c:a aac -f dash -seg_duration 2 -hls_playlist 1"
        f" {ROOT / name}/manifest.mpd"
    )


def list_files(directory: Path, pattern: str = "*") -> list[str]:
    files = (file for file in directory.rglob(pattern) if file.is_file())
    return sorted(str(file.relative_to(directory)) for file in files)


def find_wrong_files(viewer: Viewer, name: str, pattern: str = "*.m4s") -> list[str]:
    """Reads the matching files of ROOT/name through `viewer`, and describes those that differ."""
    files = list_files(ROOT / name, pattern)
    require_condition(files, f"no file of {name} matches {pattern}")
    for file in files:
        status, body = viewer.read_file(file)
        if (status, body) != (200, (ROOT / name / file).read_bytes()):
            return [f"{file}: status {status}, {body[:200]!r}"]
    return []


def read_frames(url: str) -> str:
    """Returns a digest of the packets that ffmpeg plays from `url`."""
    output = run_command("ffmpeg -v error -i", url, *"-map 0 -c copy -f framemd5 -".split())
    return hashlib.sha256("".join(sorted(output.splitlines())).encode()).hexdigest()


def start_cluster(**account_settings: object) -> Cluster:
    """Starts three trackers and an account service, and no server."""
    cluster = Cluster(shard_count=2)
    cluster.start_trackers()
    cluster.start_account_service(**account_settings)
    return cluster


def find_leaks(secret: str) -> list[str]:
    """Returns the logs and outputs of Sowatch's processes that contain `secret`."""
    patterns = [f"{role}-*.{kind}" for role in ("tracker", "account", "viewer") for kind in "lo"]
    files = [file for pattern in patterns for file in Path().glob(f"{pattern}*")]
    require_condition(files, "no log was found")
    return [file.name for file in files if secret in file.read_text(errors="replace")]
