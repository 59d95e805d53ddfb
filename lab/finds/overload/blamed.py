"""The yard of press/, whose monitors can be killed, and what their files `runaways` say."""

import io
import os
import signal
import time

from pressed import Run

KINDS = "slice", "key", "search", "telling", "reading"
MANIFESTS = """
rule on-a-manifest {
  when Dock sends Ack(id: p)
  must be preceded by Dock receives Manifest(parcels[]: p) within 2s
}
"""


def standing_warnings(folder):
    """Each as the port of the monitor that gave it, its kind and its subject."""
    file = folder / "runaways"
    data = io.BytesIO(file.read_bytes() if file.exists() else b"\0")

    def number(size=1):
        return int.from_bytes(data.read(size), "big")

    def works():
        return [(KINDS[number()], number(8), number(8)) for _ in range(number())]

    found = set()
    for _ in range(number()):
        number(8)
        port = int(data.read(number()).split(b":")[-1])
        number(8)
        found |= {(port, kind, subject) for kind, subject, _ in works()}
        works()
    return found


class Watched(Run):
    def warm_up(self):
        for _ in range(75):
            self.do("manifests 10 1000 0", quietly=True)
            time.sleep(0.2)

    def warnings(self):
        """Each monitor's own standing warnings, with its number in place of its port."""
        return {
            (monitor, kind, subject)
            for monitor in range(self.size)
            for port, kind, subject in standing_warnings(self.folder(monitor))
            if port == self.port(monitor)
        }

    def folder(self, monitor):
        return self.dir / f"monitor-{monitor}"

    def signal(self, monitor, how=signal.SIGKILL):
        os.kill(int((self.folder(monitor) / "pid").read_text()), how)
