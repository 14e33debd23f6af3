"""A test script's entry point. tools/test-system has already entered its namespaces."""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn

PASSED, FAILED, SETUP_FAILED = 0, 1, 2
WORK_DIRECTORY_VARIABLE = "SYSTEM_TEST_DIRECTORY"

argument_parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
argument_parser.add_argument("--control", action="store_true", help="omit the trigger")
argument_parser.add_argument("--variant", default="")
_options = argument_parser.parse_known_args()[0]
IS_CONTROL: bool = _options.control
VARIANT: str = _options.variant

# For what outlives the test's namespaces, such as a cgroup or a frozen file system.
cleanups = contextlib.ExitStack()


def run_test(
    check_function: Callable[[], tuple[object, str]],
    *,
    seconds: int,
    cores: float = 1,
    variants: Sequence[str] = (),
) -> NoReturn:
    """Runs `check_function`, which returns (is_passed, figure), and exits.

    The suite reads the keyword arguments from the source, so they must be literals. `seconds` is
    the usual duration. Two tests with `cores=0.5` may share a core. Each of `variants` is one more
    test, in which VARIANT has that value.
    """
    if WORK_DIRECTORY_VARIABLE not in os.environ:
        print("run this script with tools/test-system", file=sys.stderr)
        sys.exit(SETUP_FAILED)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(SETUP_FAILED))
    try:
        with cleanups:
            if VARIANT and VARIANT not in variants:
                raise ValueError(f"variant {VARIANT} is not one of {variants}")
            _prepare_namespaces()
            is_passed, figure = check_function()
        exit_status = PASSED if is_passed else FAILED
    except BaseException as error:
        traceback.print_exc()
        exit_status, figure = SETUP_FAILED, f"{type(error).__name__}: {error}"
    Path(os.environ[WORK_DIRECTORY_VARIABLE], "figure.txt").write_text(figure)
    print(figure, flush=True)
    # This process is PID 1 of its namespace, so its exit kills all the others.
    os._exit(exit_status)


def _prepare_namespaces() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # A JVM names its file here by its PID, which is unique only within the test.
    performance_directory = Path("/tmp/hsperfdata_root")
    performance_directory.mkdir(exist_ok=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", performance_directory], check=True
    )
    # A tracker deletes the watermarks of data directories that its mount namespace lacks.
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
