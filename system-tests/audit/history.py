"""The history: one JSON event for each line, with `time` in seconds since the start."""

import json
import threading

from harness.waiting import read_clock


class HistoryWriter:
    def __init__(self, path):
        self.file = path.open("w")
        self.lock = threading.Lock()

    def record_event(self, kind, event_time=None, **fields):
        event = {"kind": kind, "time": read_clock() if event_time is None else event_time, **fields}
        line = json.dumps(event, separators=(",", ":"))
        with self.lock:
            self.file.write(line + "\n")

    def close(self):
        with self.lock:
            self.file.close()


def read_events(path):
    with path.open() as file:
        yield from map(json.loads, file)
