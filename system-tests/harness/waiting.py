"""The test's clock, its log and polling."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")
START_TIME = time.monotonic()


class SetupError(Exception):
    """A step before the checked behavior failed, so the run says nothing about the promise."""


def read_clock() -> float:
    """Returns the seconds since the test's start."""
    return time.monotonic() - START_TIME


def log_message(text: str) -> None:
    print(f"{read_clock():6.1f} s  {text}", flush=True)


def require_condition(is_true: object, message: str) -> None:
    if not is_true:
        raise SetupError(message)


def poll_until(condition: Callable[[], T], timeout_s: float, interval_s: float = 0.2) -> T:
    """Returns the first true result of `condition`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


def wait_until(
    condition: Callable[[], T | None],
    description: str,
    timeout_s: float = 90,
    interval_s: float = 0.2,
) -> T:
    """Like poll_until, but a timeout is a SetupError."""
    result = poll_until(condition, timeout_s, interval_s)
    if not result:
        raise SetupError(f"timeout after {timeout_s} s waiting for {description}")
    return result
