"""Finds the tests, and runs each in its own namespaces and on its own cores."""

import argparse
import ast
import contextlib
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, replace
from pathlib import Path

from harness import builds
from harness.builds import PROJECT_DIRECTORY, SUITE_DIRECTORY
from harness.script import FAILED, PASSED, WORK_DIRECTORY_VARIABLE

EXPECTED_FAILURES_FILE = SUITE_DIRECTORY / "expected-failures.txt"
LOG_PATTERNS = ("*.log", "*.out", "*.jsonl", "report.json", "*/config.yaml")
UNSHARE = "unshare --net --mount --pid --mount-proc --kill-child".split()


@dataclass(frozen=True)
class Test:
    script: Path
    variant: str
    seconds: int
    cores: float

    @property
    def name(self) -> str:
        suffix = f":{self.variant}" if self.variant else ""
        return f"{self.script.parent.name}/{self.script.stem}{suffix}"

    def matches_selector(self, selector: str) -> bool:
        area, name = self.name.split("/")
        selector = selector.removeprefix(f"{SUITE_DIRECTORY.name}/").removesuffix(".py")
        return selector.rstrip("/") in (area, name, self.name)


def find_tests() -> list[Test]:
    """A test is a script that calls run_test."""
    tests = []
    for script in sorted(SUITE_DIRECTORY.glob("*/*.py")):
        for node in ast.walk(ast.parse(script.read_text(), script)):
            if isinstance(node, ast.Call) and ast.unparse(node.func) == "run_test":
                values = {each.arg: ast.literal_eval(each.value) for each in node.keywords}
                for variant in ("", *values.get("variants", ())):
                    tests.append(Test(script, variant, values["seconds"], values.get("cores", 1)))
    return tests


def read_expected_failures(tests: list[Test]) -> dict[str, str]:
    """Returns bug ids by test name."""
    lines = EXPECTED_FAILURES_FILE.read_text().splitlines()
    rows = [line.split(maxsplit=1) for line in lines if line and not line.startswith("#")]
    bug_ids = {name: bug_id for name, bug_id in rows}
    if unknown_names := set(bug_ids) - {test.name for test in tests}:
        sys.exit(f"{EXPECTED_FAILURES_FILE.name} names unknown tests: {sorted(unknown_names)}")
    return bug_ids


class CorePool:
    """The cores that this process may use, and the unallocated share of each."""

    def __init__(self) -> None:
        self.free_shares = {core: 1.0 for core in sorted(os.sched_getaffinity(0))}

    def allocate_cores(self, core_count: float) -> dict[int, float] | None:
        share = min(core_count, 1)
        candidates = [core for core, free in self.free_shares.items() if free >= share]
        if len(candidates) < core_count:
            return None
        candidates.sort(key=self.free_shares.__getitem__)
        allocation = {core: share for core in candidates[: math.ceil(core_count)]}
        for core in allocation:
            self.free_shares[core] -= share
        return allocation

    def release_cores(self, allocation: dict[int, float]) -> None:
        for core, share in allocation.items():
            self.free_shares[core] += share


class Run:
    """One running test, and its work directory."""

    def __init__(self, test: Test, allocation: dict[int, float], options: argparse.Namespace):
        self.test, self.allocation = test, allocation
        self.directory = Path(tempfile.mkdtemp(prefix="sowatch-"))
        self.log_directory: Path = options.log_directory / test.name.replace(":", "-")
        shutil.rmtree(self.log_directory, ignore_errors=True)
        self.log_directory.mkdir(parents=True)
        self.start_time = time.monotonic()
        self.deadline = self.start_time + (options.timeout or 300 + 3 * test.seconds)
        environment = {
            **{name: value for name, value in os.environ.items() if "SOWATCH" not in name},
            "PYTHONPATH": str(SUITE_DIRECTORY),
            WORK_DIRECTORY_VARIABLE: str(self.directory),
            builds.BUILD_VARIABLE: str(options.build.resolve()),
        }
        command = ["taskset", "--cpu-list", ",".join(map(str, allocation)), *UNSHARE]
        command += [sys.executable, "-B", "-u", str(test.script), *options.script_arguments]
        command += ["--variant", test.variant] if test.variant else []
        command += ["--control"] if options.control else []
        with (self.log_directory / "test.txt").open("w") as output:
            self.process = subprocess.Popen(
                command,
                cwd=self.directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )

    def stop_processes(self) -> None:
        """SIGTERM comes first, so that the test can run its cleanups."""
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            if self.process.poll() is None:
                os.killpg(self.process.pid, signal_number)
                with contextlib.suppress(subprocess.TimeoutExpired):
                    self.process.wait(20)

    def read_figure(self) -> str | None:
        """Returns None if the script ended outside run_test."""
        figure_file = self.directory / "figure.txt"
        return " ".join(figure_file.read_text().split()) if figure_file.exists() else None

    def remove_files(self, keeps_logs: bool) -> None:
        if keeps_logs:
            for file in (file for each in LOG_PATTERNS for file in self.directory.glob(each)):
                name = "-".join(file.relative_to(self.directory).parts)
                shutil.copy(file, self.log_directory / name)
        else:
            shutil.rmtree(self.log_directory)
        shutil.rmtree(self.directory)


def report_run(run: Run, bug_id: str | None, keeps_logs: bool) -> bool:
    """Prints the verdict and removes the files. Returns whether the result is as expected."""
    figure = run.read_figure()
    if figure is None or run.process.returncode not in (PASSED, FAILED):
        verdict = "SETUP FAILED"
    elif run.process.returncode == PASSED:
        verdict = f"UNEXPECTED PASS ({bug_id})" if bug_id else "ok"
    else:
        verdict = f"expected failure ({bug_id})" if bug_id else "FAILED"
    is_expected = verdict.startswith(("ok", "expected"))
    duration_s = time.monotonic() - run.start_time
    print(f"{verdict}  {run.test.name}  {duration_s:.0f} s  {(figure or '')[:400]}", flush=True)
    if not is_expected:
        print(f"    logs: {run.log_directory}", flush=True)
    run.remove_files(keeps_logs or not is_expected)
    return is_expected


def run_tests(tests: list[Test], bug_ids: dict[str, str], options: argparse.Namespace) -> list[str]:
    """Returns the names of the tests that failed."""
    pool = CorePool()
    core_count = len(pool.free_shares)
    # Tests that need many cores go first, since those are later never free at the same time.
    pending = sorted(tests, key=lambda test: (-max(test.cores, 1), -test.seconds))
    runs: list[Run] = []
    failed_names = []
    try:
        while pending or runs:
            for test in list(pending):
                if test.cores > core_count:
                    print(f"SETUP FAILED  {test.name}  needs {test.cores} cores, not {core_count}")
                    failed_names.append(test.name)
                    pending.remove(test)
                elif len(runs) < options.jobs and (allocation := pool.allocate_cores(test.cores)):
                    runs.append(Run(test, allocation, options))
                    pending.remove(test)
            time.sleep(0.2)
            for run in list(runs):
                if time.monotonic() > run.deadline:
                    run.stop_processes()
                if run.process.poll() is not None:
                    runs.remove(run)
                    pool.release_cores(run.allocation)
                    if not report_run(run, bug_ids.get(run.test.name), options.keep_logs):
                        failed_names.append(run.test.name)
    finally:
        for run in runs:
            run.stop_processes()
            run.remove_files(keeps_logs=True)
    return failed_names


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="tools/test-system",
        description="Runs the black-box tests of system-tests/. Arguments after -- go to them.",
    )
    parser.add_argument("selectors", nargs="*", metavar="AREA|NAME", help="default: all tests")
    parser.add_argument("--jobs", type=int, default=math.inf, help="default: as the cores allow")
    parser.add_argument("--cores", type=int, help="for each test, instead of its own number")
    parser.add_argument("--timeout", type=int, metavar="SECONDS", help="for each test")
    parser.add_argument("--control", action="store_true", help="omit each test's trigger")
    parser.add_argument("--list", action="store_true", help="print the tests, and run none")
    parser.add_argument("--build", type=Path, default=PROJECT_DIRECTORY, help="another checkout")
    parser.add_argument("--log-directory", type=Path, default=PROJECT_DIRECTORY / "target/system")
    parser.add_argument("--keep-logs", action="store_true", help="also of tests that pass")
    separator_index = [*sys.argv, "--"].index("--")
    options = parser.parse_intermixed_args(sys.argv[1:separator_index])
    options.script_arguments = sys.argv[separator_index:][1:]
    if options.jobs < 1:
        parser.error(f"--jobs must be at least 1, not {options.jobs}")
    return options


def main() -> int:
    options = parse_options()
    tests = find_tests()
    bug_ids = {} if options.control else read_expected_failures(tests)
    for selector in options.selectors:
        if not any(test.matches_selector(selector) for test in tests):
            sys.exit(f"no area or test is named {selector}; --list prints the names")
    if options.selectors:
        tests = [test for test in tests if any(map(test.matches_selector, options.selectors))]
    if options.cores:
        tests = [replace(test, cores=options.cores) for test in tests]
    if options.list:
        for test in tests:
            print(f"{test.name}  cores={test.cores}  seconds={test.seconds}")
        return 0
    if os.geteuid() != 0:
        sys.exit("tools/test-system must run as root, since it creates namespaces")
    builds.Build(options.build.resolve()).compile_program()
    # The tests' namespaces have no network, so downloads happen here.
    sources = "".join(test.script.read_text() for test in tests)
    if "PREVIOUS_RELEASE" in sources:
        builds.compile_release(builds.PREVIOUS_RELEASE)
    if "LATEST_RELEASE" in sources:
        builds.compile_release(builds.LATEST_RELEASE)
    if "PLAYER_MODULES" in sources:
        builds.install_players()
    if "WEB_BUNDLE_PATH" in sources:
        builds.Build(options.build.resolve()).compile_web_bundle()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    failed_names = run_tests(tests, bug_ids, options)
    for name in sorted(failed_names):
        print(f"failed: {name}")
    print(f"{len(tests) - len(failed_names)} passed, {len(failed_names)} failed")
    return 1 if failed_names else 0


if __name__ == "__main__":
    sys.exit(main())
