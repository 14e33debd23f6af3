"""A web gateway's process."""

from harness.service import Service

WEB_GATEWAY_PORT, WEB_GATEWAY_HEALTH_PORT = 7430, 7431


class WebGateway(Service):
    role = "web-gateway"

    @property
    def url(self) -> str:
        return f"ws://{self.config['listen_address']}/v1/datagrams"

    def get_readiness_url(self) -> str:
        return f"http://{self.config['health_address']}/readyz"

    def get_health_url(self) -> str:
        return f"http://{self.config['health_address']}/healthz"
