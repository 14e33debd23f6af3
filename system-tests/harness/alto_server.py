"""An upstream ALTO server for `map follow`."""

import copy
import hashlib
import http.server
import json
import queue
import threading
from typing import Any

from harness.maps import COST_TYPE


def compute_tag(resource_id: str, content: object) -> dict[str, str]:
    """A tag is a hash of the content, as in RFC 7285 section 10.3."""
    digest = hashlib.sha1(json.dumps(content, sort_keys=True).encode()).hexdigest()
    return {"resource-id": resource_id, "tag": digest}


class MockAltoServer:
    """An RFC 7285 server with an optional RFC 8895 update stream."""

    def __init__(self, network: dict[str, Any], costs: dict[str, Any], has_stream: bool = True):
        self.network, self.costs = copy.deepcopy(network), copy.deepcopy(costs)
        self.has_stream = has_stream
        self.lock = threading.Lock()
        self.streams: list[queue.Queue[str]] = []
        self.network["meta"] = {"vtag": compute_tag("network", self.network["network-map"])}
        self.costs["meta"] = {
            "cost-type": COST_TYPE,
            "dependent-vtags": [self.network["meta"]["vtag"]],
            "vtag": compute_tag("costs", self.costs["cost-map"]),
        }
        mock = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(self, *arguments: Any) -> None:
                pass

            def do_GET(self) -> None:
                mock.serve_document(self)

            def do_POST(self) -> None:
                mock.serve_stream(self)

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.directory_url = f"http://127.0.0.1:{server.server_port}/directory"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def create_directory(self) -> dict[str, Any]:
        resources = {
            "network": {"uri": "/network", "media-type": "application/alto-networkmap+json"},
            "costs": {
                "uri": "/costs",
                "media-type": "application/alto-costmap+json",
                "uses": ["network"],
                "capabilities": {"cost-type-names": ["routing"]},
            },
        }
        if self.has_stream:
            resources["updates"] = {
                "uri": "/updates",
                "media-type": "text/event-stream",
                "uses": ["network", "costs"],
                "accepts": "application/alto-updatestreamparams+json",
            }
        meta = {"cost-types": {"routing": COST_TYPE}, "default-alto-network-map": "network"}
        return {"meta": meta, "resources": resources}

    def serve_document(self, handler: http.server.BaseHTTPRequestHandler) -> None:
        with self.lock:
            documents = {
                "/directory": self.create_directory(),
                "/network": self.network,
                "/costs": self.costs,
            }
            body = json.dumps(documents[handler.path]).encode()
        handler.send_response(200)
        handler.send_header("Content-Length", str(len(body)))
        handler.end_headers()
        handler.wfile.write(body)

    def serve_stream(self, handler: http.server.BaseHTTPRequestHandler) -> None:
        substreams = json.loads(handler.rfile.read(int(handler.headers["Content-Length"])))["add"]
        events: queue.Queue[str] = queue.Queue()
        events.put(format_event("alto-updatestreamcontrol+json", {"control-uri": None}))
        with self.lock:
            for name, media_type, document in (
                ("network", "networkmap", self.network),
                ("costs", "costmap", self.costs),
            ):
                if substreams[name].get("tag") != document["meta"]["vtag"]["tag"]:
                    events.put(format_event(f"alto-{media_type}+json,{name}", document))
            self.streams.append(events)
        try:
            handler.send_response(200)
            handler.send_header("Content-Type", "text/event-stream")
            handler.end_headers()
            while True:
                try:
                    handler.wfile.write(events.get(timeout=10).encode())
                except queue.Empty:
                    handler.wfile.write(b": keep-alive\n\n")
        except OSError:
            with self.lock:
                self.streams.remove(events)

    def set_cost(self, source: str, destination: str, cost: float) -> None:
        with self.lock:
            self.costs["cost-map"][source][destination] = cost
            tag = self.costs["meta"]["vtag"] = compute_tag("costs", self.costs["cost-map"])
            patch = {"meta": {"vtag": tag}, "cost-map": {source: {destination: cost}}}
            for events in self.streams:
                events.put(format_event("merge-patch+json,costs", patch))


def format_event(subtype: str, document: object) -> str:
    return f"event: application/{subtype}\ndata: {json.dumps(document)}\n\n"
