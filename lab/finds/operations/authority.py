"""Monitors with certificates from an operator's own authority, which openssl makes."""

import shutil
import time
import urllib.request

from harness.processes import execute
from harness.script import give_up, say, wait_for
from harness.setups.upkeep import PAID, ROLES, SecureRig

P256 = "EC -pkeyopt ec_paramgen_curve:P-256"
DAY = 86400


class OwnAuthority(SecureRig):
    """Its first certificates last for 10 days."""

    def openssl(self, words: str) -> None:
        execute("openssl", *words.split(), cwd=self.issued)

    def issue(self) -> None:
        self.issued.mkdir()
        (self.issued / "names").write_text("subjectAltName=IP:127.0.0.1\n")
        self.openssl("req -x509 -newkey rsa:2048 -nodes -keyout ca.key -subj /CN=own -out ca.pem")
        for role in ROLES:
            self.renew(role, days=10)

    def renew(self, role: str, algorithm: str = P256, days: int = 25) -> None:
        (self.issued / role).mkdir(exist_ok=True)
        self.openssl(f"genpkey -algorithm {algorithm} -out {role}/key.pem")
        self.openssl(f"req -new -key {role}/key.pem -subj /OU={role}/CN={role} -out request")
        signer = "-CA ca.pem -CAkey ca.key -extfile names"
        self.openssl(f"x509 -req -in request {signer} -days {days} -out {role}/cert.pem")
        shutil.copy(self.issued / "ca.pem", self.issued / role)

    def begin(self) -> None:
        self.start()
        self.require_ready()
        if self.apply(PAID).returncode:
            give_up("the rules were refused")

    def days_left(self, metric: str) -> list[int]:
        """As each monitor that has this metric gives it."""
        lines = []
        for monitor in self.monitors:
            url = f"https://127.0.0.1:{self.api_port(monitor)}/metrics"
            with urllib.request.urlopen(url, context=self.context(), timeout=30) as page:
                lines += page.read().decode().splitlines()
        name = f"causeline_monitor_{metric}_seconds_left "
        return [round(float(it.split()[1]) / DAY) for it in lines if it.startswith(name)]

    def shows_renewal(self, metric: str, limit: float) -> bool:
        """Whether the metric comes to be over the 14 days of its alert."""
        time.sleep(2)
        shown = wait_for(lambda: min(self.days_left(metric), default=0) > 14, limit, 2)
        say("days left:", self.days_left(metric))
        return bool(shown)
