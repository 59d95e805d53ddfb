"""Calls a monitor's HTTP API."""

import json
import random
import ssl
import urllib.error
import urllib.request
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Answer = tuple[int, Any]  # The status, or 0 if none came, and the parsed body.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


BASIS = "Causeline-Basis"


def source_of_basis(path: str) -> str:
    """The path that gives the number which a change's header must hold."""
    return "outage" if path.endswith("monitors/recover") else "basis"


def long_basis(path: str, number: int) -> str:
    """The header as the command sends it. It means the same, and releases before 0.8.0 take it."""
    is_plain = source_of_basis(path) == "outage"
    return str(number) if is_plain else f"{random.SystemRandom().getrandbits(63)} {number} {number}"


def change_headers(url: str, timeout: float = 15) -> dict[str, str]:
    """For a change to a monitor's URL. If that gives no basis, the change is sent with an old one."""
    root, api, path = url.partition("/api/v1/")
    status, text = http(root + api + source_of_basis(path), timeout=timeout) if api else (0, "")
    number = json.loads(text)["number"] if status == 200 else 0
    return {"Content-Type": "application/json", BASIS: str(number)}


def http(url: str, body: object = None, timeout: float = 5) -> tuple[int, str]:
    """The status and the text at any URL. The status is 0 if nothing answered."""
    data = None if body is None else json.dumps(body).encode()
    headers = {} if body is None else change_headers(url, timeout)
    request = urllib.request.Request(url, data, headers)
    try:
        with OPENER.open(request, timeout=timeout) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError as failure:
        return 0, str(failure)


def tls_context(role: Path) -> ssl.SSLContext:
    """Trusts the authority in a role's folder of credentials, and shows the role's certificate."""
    context = ssl.create_default_context(cafile=role / "ca.pem")
    context.load_cert_chain(role / "cert.pem", role / "key.pem")
    return context


class Client:
    """One connection to one monitor. After a failure, the next call connects again."""

    def __init__(
        self, monitor: int, host: str, port: int, tls: ssl.SSLContext | None, timeout: float
    ) -> None:
        self.monitor = monitor
        self.latest_basis = 0
        self.link = (
            HTTPSConnection(host, port, timeout=timeout, context=tls)
            if tls
            else HTTPConnection(host, port, timeout=timeout)
        )

    def set_timeout(self, timeout: float) -> None:
        self.link.timeout = timeout
        if self.link.sock:
            self.link.sock.settimeout(timeout)

    def basis(self, path: str = "") -> int:
        """If the monitor gives none, the change is still sent, with the last one that it gave."""
        status, answer = self.call(source_of_basis(path), reconnect=True)
        self.latest_basis = answer["number"] if status == 200 else self.latest_basis
        return self.latest_basis

    def call(
        self, path: str, body: object = None, reconnect: bool = False, basis: int | None = None
    ) -> Answer:
        """A POST if there is a body. `reconnect` repeats it if the open connection had broken."""
        method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
        headers = {"Content-Type": "application/json"}
        if body is not None:
            headers[BASIS] = long_basis(path, self.basis(path) if basis is None else basis)
        was_open = self.link.sock is not None
        try:
            self.link.request(method, "/api/v1/" + path, text, headers)
            answer = self.link.getresponse()
            return answer.status, json.loads(answer.read() or "{}")
        except (OSError, HTTPException, ValueError) as failure:
            self.close()
            if reconnect and was_open and not isinstance(failure, TimeoutError):
                return self.call(path, body, basis=basis)
            return 0, {"error": repr(failure)}

    def close(self) -> None:
        self.link.close()
