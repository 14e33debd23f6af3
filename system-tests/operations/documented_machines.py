"""Machines that are set up from the release's files, by the commands and tables of its manual.

They share the test's network, and each has its own /etc/sowatch and /var/lib. A service runs as
sowatch@.service says: with its user, environment, command and writable directories.
"""

import re
import shlex
import shutil
from pathlib import Path

from harness.builds import BUILD
from harness.processes import Process, run_command, start_process

HEAP_OPTIONS = "-Xms32m -Xmx512m -XX:TieredStopAtLevel=1"
RECIPIENT_PATTERNS = {
    "tracker": "trackers",
    "server": "server",
    "account": "account service",
    "web-gateway": "web gateways",
}


def read_document(name: str) -> str:
    return (BUILD.directory / "docs" / name).read_text()


def find_code_block(document_name: str, text: str) -> str:
    """Returns the first block of code that contains `text`."""
    blocks = re.findall(r"(?ms)^```\w+\n(.*?)^```", read_document(document_name))
    return str(next(block for block in blocks if text in block))


def install_release() -> None:
    """Runs the installation's commands, on directories that only this test's namespace sees."""
    run_command("cp -a /etc etc")
    run_command("mount --bind etc /etc")
    for directory in ("/opt", "/usr/local/bin"):
        run_command("mount -t tmpfs -o mode=755 tmpfs", directory)
    Path("release").mkdir()
    for name, path in {"bin": "bin", "deploy": "deploy", "lib": "cli/target/lib"}.items():
        Path("release", name).symlink_to(BUILD.directory / path)
    run_command("tar -ch -f sowatch-VERSION.tar.gz -I", "gzip -1", "release")
    script = find_code_block("deployment.md", "useradd")
    run_command("bash -ec", f"systemctl() {{ :; }}\n{script}")
    Path("sowatch-VERSION.tar.gz").unlink()


def list_secrets(role: str) -> list[Path]:
    """Returns the files of the working directory that the table of secrets sends to `role`."""
    files = []
    for row in re.findall(r"(?m)^\| (`.*?) \| (.*?) \|", read_document("deployment.md")):
        for name, recipients in zip(row[0].split("; "), row[1].lower().split("; ")):
            if re.search(f"every machine|{RECIPIENT_PATTERNS[role]}", recipients):
                files += Path().glob(name.strip("`"))
    return files


def list_unit_values(key: str) -> list[str]:
    unit = Path("/etc/systemd/system/sowatch@.service").read_text()
    return shlex.split(" ".join(re.findall(rf"(?m)^{key}=(.*)$", unit)))


class Machine:
    """`config` is the text of the role's file, at first the shipped one."""

    def __init__(self, role: str, address: str) -> None:
        self.role, self.address = role, address
        self.directory = Path(f"machine-{address}").resolve()
        (self.directory / "etc").mkdir(parents=True)
        (self.directory / "lib").mkdir()
        self.config = Path(f"/opt/sowatch/deploy/config/{role}.yaml").read_text()
        self.process: Process | None = None
        self.copy_files(*list_secrets(role))

    def copy_files(self, *files: Path) -> None:
        for file in files:
            shutil.chown(shutil.copy(file, self.directory / "etc"), "sowatch")

    def create_command(self, script: str) -> list[str]:
        mounts = (
            f"mount --bind {self.directory}/etc /etc/sowatch\n"
            f"mount --bind {self.directory}/lib /var/lib\n"
        )
        return ["unshare", "--mount", "bash", "-ec", mounts + script]

    def run_script(self, script: str) -> str:
        return run_command("env", *self.create_command(script))

    def restart_service(self) -> None:
        if self.process:
            self.process.popen.terminate()
            self.process.popen.wait(int(list_unit_values("TimeoutStopSec")[0]))
        (self.directory / "etc" / f"{self.role}.yaml").write_text(self.config)
        (user,) = list_unit_values("User")
        state_directory = f"/var/lib/{list_unit_values('StateDirectory')[0]}"
        environment = dict(each.split("=", 1) for each in list_unit_values("Environment"))
        environment["SOWATCH_JAVA_OPTIONS"] += f" {HEAP_OPTIONS}"
        command = shlex.join(list_unit_values("ExecStart")).replace("%i", self.role)
        # ProtectSystem=strict, StateDirectory and PrivateTmp.
        script = f"""
            install -d -o {user} -g {user} {state_directory}
            mount --bind {state_directory} {state_directory}
            mount -t tmpfs tmpfs /tmp
            for path in / /etc /etc/sowatch /opt /var/lib; do mount -o remount,bind,ro $path; done
            cd /
            exec setpriv --reuid={user} --regid={user} --init-groups --no-new-privs {command}
        """
        self.process = start_process(
            f"{self.role}-{self.address}",
            self.create_command(script),
            {**environment, "STATE_DIRECTORY": state_directory},
        )
