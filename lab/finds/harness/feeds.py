"""A webhook's receiver and each monitor's feed."""

import http.server
import json
import threading

from .api import Json
from .script import wait_for
from .setups.upkeep import Rig


def fetch(rig: Rig, index: int, path: str) -> Json:
    def ask() -> Json | None:
        answer: Json | None = rig.get(index, path)
        return answer

    answer = wait_for(ask, 30)
    if answer is None:
        print(f"monitor {index} does not answer {path}")
        raise SystemExit(2)
    return answer


def leader(rig: Rig) -> int:
    monitors = fetch(rig, next(iter(rig.monitors)), "status")["monitors"]
    (name,) = [one["name"] for one in monitors if one["leader"]]
    return next(index for index in rig.monitors if rig.address(index) == name)


def is_out_of_turn(change: Json, after: int) -> bool:
    """A gap's notice, or the overdue gap, may have the position that the reader had."""
    gap = change.get("gap", {})
    return bool(change["position"] == after and (gap.get("notice") or gap.get("cause") == "behind"))


def in_turn(page: Json, after: int) -> list[Json]:
    return [change for change in page["changes"] if not is_out_of_turn(change, after)]


def feed(rig: Rig, index: int, after: int = 0) -> dict[int, tuple[str, Json]]:
    """Each item by its position, as its kind and its body."""
    items = {}
    while True:
        page = fetch(rig, index, f"changes?after={after}&limit=500")
        for change in in_turn(page, after):
            kind = "report" if "report" in change else "gap"
            items[change["position"]] = kind, change[kind]
        after = page["next"]
        if not page["more"]:
            return items


def equal_feeds(rig: Rig, limit: float = 20) -> bool:
    """Whether all monitors give one feed. It asks again, since the feed may be moving."""

    def equal() -> bool:
        feeds = [feed(rig, index) for index in rig.monitors]
        return all(one == feeds[0] for one in feeds)

    return bool(wait_for(equal, limit))


class Receiver:
    """Notes the ids of the reports that it takes. It answers 503 while it is not `open`."""

    def __init__(self, port: int) -> None:
        self.url, self.open = f"http://127.0.0.1:{port}/hook", True
        self.ids: list[str] = []
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                taken = receiver.open
                if taken:
                    receiver.ids += [one for group in body["reports"] for one in group["ids"]]
                self.send_response(200 if taken else 503)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, format: str, *_: object) -> None:
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def close(self) -> None:
        self.server.shutdown()
        self.server.server_close()
