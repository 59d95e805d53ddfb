"""The rig with TLS. `issued` is the operator's safe place, and `keys` is what the holders read."""

import json
import os
import shutil
import ssl
import subprocess
import urllib.request

from rig import PORT, Rig

ROLES = ("monitor", "agent", "reader", "admin")


class SecureRig(Rig):
    def __init__(self):
        super().__init__()
        self.issued, self.keys = self.work / "issued", self.work / "keys"
        self.issue()
        self.hand_out(*ROLES)
        os.environ["CAUSELINE_CREDENTIALS"] = str(self.keys / "admin")

    def issue(self):
        subprocess.run([self.program, "credentials", self.issued], check=True, capture_output=True)

    def hand_out(self, *roles):
        for role in roles:
            shutil.copytree(
                self.issued / role, self.keys / role, dirs_exist_ok=True, copy_function=shutil.copy
            )

    def context(self, role="admin"):
        context = ssl.create_default_context(cafile=self.keys / role / "ca.pem")
        context.load_cert_chain(self.keys / role / "cert.pem", self.keys / role / "key.pem")
        return context

    def start(self, indexes=None, cluster=None, options=()):
        super().start(indexes, cluster, [*options, "--credentials", self.keys / "monitor"])

    def app(self, name, first, options=""):
        return super().app(name, first, f"{options},credentials={self.keys / 'agent'}")

    def get(self, index, path):
        address = f"https://127.0.0.1:{PORT + 4 * index + 3}/api/v1/{path}"
        try:
            with urllib.request.urlopen(address, timeout=5, context=self.context()) as answer:
                return json.loads(answer.read() or "{}") or {"ok": True}
        except (OSError, ValueError):
            return None
