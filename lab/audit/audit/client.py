"""One connection to one monitor's HTTP API. It never retries and never asks another monitor."""

import http.client
import json
import ssl
from decimal import Decimal
from pathlib import Path
from typing import Any

Json = dict[str, Any]

NO_ANSWER = 0
HTTP_PORT_OFFSET = 3


class Client:
    basis = 0

    def __init__(self, monitor: str, credentials: Path | None, timeout: float) -> None:
        host, port = monitor.rsplit(":", 1)
        http_port = int(port) + HTTP_PORT_OFFSET
        self.monitor = monitor
        if credentials is None:
            self.connection = http.client.HTTPConnection(host, http_port, timeout=timeout)
        else:
            self.connection = http.client.HTTPSConnection(
                host, http_port, timeout=timeout, context=tls_context(credentials)
            )

    def call(self, path: str, body: Json | None = None, note: str = "") -> tuple[int, Json]:
        """GETs, or POSTs the body. With NO_ANSWER, a change may or may not have been made.

        A list comes as `items`.
        """
        headers = {"Content-Type": "application/json"}
        if body is not None:
            status, answer = self.call("outage" if path == "monitors/recover" else "basis")
            # With no answer the change is still sent, so that it meets the fault.
            self.basis = answer["number"] if status == 200 else self.basis
            headers |= {"Causeline-Basis": str(self.basis), "Causeline-Note": note}
        try:
            self.connection.request(
                "GET" if body is None else "POST",
                "/api/v1/" + path,
                None if body is None else json.dumps(body),
                headers,
            )
            response = self.connection.getresponse()
            answer = json.loads(response.read() or "{}", parse_float=exact)
            return response.status, {"items": answer} if isinstance(answer, list) else answer
        except (OSError, http.client.HTTPException) as failure:
            self.connection.close()
            return NO_ANSWER, {"error": repr(failure)}

    def metrics(self) -> dict[str, float]:
        """By name and labels, or nothing if there is no answer."""
        try:
            self.connection.request("GET", "/metrics")
            lines = self.connection.getresponse().read().decode().splitlines()
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return {}
        pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("causeline_"))
        return {name.removeprefix("causeline_"): float(value) for name, value in pairs}


def exact(number: str) -> float | str:
    """A decimal with more digits than a float holds stays text."""
    return float(number) if Decimal(repr(float(number))) == Decimal(number) else number


def tls_context(credentials: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    return context
