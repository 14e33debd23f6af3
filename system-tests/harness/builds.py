"""The build under test, and the releases from which it upgrades."""

import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

SUITE_DIRECTORY = Path(__file__).resolve().parents[1]
PROJECT_DIRECTORY = SUITE_DIRECTORY.parent
PREVIOUS_RELEASE_COMMIT = "dc6fd203"
LATEST_RELEASE_COMMIT = "92c502a9"
PLAYER_MODULES = PROJECT_DIRECTORY / "tools/players/node_modules"
WEB_BUNDLE_PATH = "web/dist/sowatch.min.js"
BUILD_VARIABLE = "SYSTEM_TEST_BUILD"


@dataclass(frozen=True)
class Build:
    directory: Path

    @property
    def launcher(self) -> Path:
        return self.directory / "bin/sowatch"

    @property
    def class_path(self) -> str:
        return str(self.directory / "cli/target/lib/*")

    def compile_program(self) -> None:
        subprocess.run([self.launcher, "--version"], check=True, stdout=subprocess.DEVNULL)

    def compile_web_bundle(self) -> None:
        subprocess.run([self.directory / "web/scripts/build"], check=True)


BUILD = Build(Path(os.environ.get(BUILD_VARIABLE, PROJECT_DIRECTORY)))
PREVIOUS_RELEASE = Build(PROJECT_DIRECTORY / "target/releases" / PREVIOUS_RELEASE_COMMIT)
LATEST_RELEASE = Build(PROJECT_DIRECTORY / "target/releases" / LATEST_RELEASE_COMMIT)


def compile_release(release: Build) -> None:
    """The release's directory is named after its commit."""
    if not release.directory.exists():
        staging_directory = release.directory.with_suffix(".staging")
        staging_directory.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output(
            ["git", "-C", PROJECT_DIRECTORY, "archive", release.directory.name]
        )
        subprocess.run(["tar", "-x", "-C", staging_directory], input=archive, check=True)
        staging_directory.rename(release.directory)
    release.compile_program()


def install_players() -> None:
    if not PLAYER_MODULES.exists():
        command = "npm ci --ignore-scripts --no-audit --no-fund".split()
        subprocess.run(command, cwd=PLAYER_MODULES.parent, check=True)


def find_java_home() -> Path:
    """Returns the directory of JDK 25."""
    for directory in [Path(os.environ.get("JAVA_HOME", "")), *Path("/usr/lib/jvm").glob("*")]:
        release_file = directory / "release"
        if release_file.is_file() and 'JAVA_VERSION="25' in release_file.read_text():
            return directory
    raise FileNotFoundError("JDK 25 is neither in JAVA_HOME nor in /usr/lib/jvm")
