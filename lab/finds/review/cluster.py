"""Runs monitors and an application as separate processes, for the scripts in this folder."""

import glob
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from http.client import HTTPException, HTTPSConnection

HERE = os.path.dirname(os.path.abspath(__file__))
PORT = int(os.environ.get("PORT", "28000"))
CONTROL = os.environ.get("CONTROL") == "1"
START = time.time()


def log(*words):
    print("%6.1f" % (time.time() - START), *words, flush=True)


def wait_for(condition, seconds, pause=0.5):
    end = time.time() + seconds
    while time.time() < end:
        value = condition()
        if value:
            return value
        time.sleep(pause)
    return None


def give_up(why):
    print("The run shows nothing:", why)
    sys.exit(2)


class Cluster:
    def __init__(self, size=5, heap="256m", jvm="-XX:TieredStopAtLevel=1"):
        self.size, self.heap, self.jvm = size, heap, jvm
        self.dir = tempfile.mkdtemp(prefix="causeline-review-")
        self.running = {}
        self.others = []
        subprocess.run(["./causeline", "--version"], check=True, stdout=subprocess.DEVNULL)
        self.build = os.path.abspath(max(glob.glob("build/[0-9]*"), key=os.path.getmtime))
        self.program = self.build + "/causeline"
        self.keys = self.dir + "/credentials"
        subprocess.run(
            [self.program, "credentials", self.keys], check=True, stdout=subprocess.DEVNULL
        )
        self.tls = ssl.create_default_context(cafile=self.keys + "/admin/ca.pem")
        self.tls.check_hostname = False
        self.tls.load_cert_chain(self.keys + "/admin/cert.pem", self.keys + "/admin/key.pem")
        self.connections = {}

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *unused: sys.exit(2))
        return self

    def __exit__(self, *unused):
        for process in self.others:
            self.end(process)
        self.kill(*list(self.running))
        if os.environ.get("KEEP") != "1":
            shutil.rmtree(self.dir, ignore_errors=True)

    @staticmethod
    def end(process):
        if process.stdin and not process.stdin.closed:
            process.stdin.close()
            wait_for(lambda: process.poll() is not None, 8)
        try:
            os.killpg(process.pid, signal.SIGKILL)
        except ProcessLookupError:
            pass
        process.wait()

    def name(self, monitor):
        return "127.0.0.1:%d" % (PORT + 4 * monitor)

    def names(self, separator=","):
        return separator.join(self.name(monitor) for monitor in range(self.size))

    def data(self, monitor):
        return "%s/monitor-%d" % (self.dir, monitor)

    def start(self, *monitors, options=(), environment=None):
        for monitor in monitors or range(self.size):
            with open(self.data(monitor) + ".log", "ab") as output:
                self.running[monitor] = subprocess.Popen(
                    [
                        self.program,
                        "monitor",
                        "--dir",
                        self.data(monitor),
                        "--address",
                        self.name(monitor),
                        "--cluster",
                        self.names(),
                        "--credentials",
                        self.keys + "/monitor",
                        *options,
                    ],
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                    env={
                        **os.environ,
                        "CAUSELINE_OPTS": "-Xmx%s %s %s"
                        % (self.heap, self.jvm, os.environ.get("MONITOR_OPTS", "")),
                        **(environment or {}),
                    },
                )

    def kill(self, *monitors):
        for process in [self.running.pop(monitor) for monitor in monitors]:
            process.kill()
            process.wait()

    def log_of(self, monitor):
        with open(self.data(monitor) + ".log", errors="replace") as text:
            return text.read()

    def http(self, monitor, path, body=None, timeout=8):
        """Returns the status and the parsed answer. The status is 0 if none came."""
        key = (threading.get_ident(), monitor)
        for reused in (key in self.connections, False):
            line = self.connections.pop(key, None) or HTTPSConnection(
                "127.0.0.1", PORT + 4 * monitor + 3, timeout=timeout, context=self.tls
            )
            try:
                if line.sock:
                    line.sock.settimeout(timeout)
                line.request(
                    "GET" if body is None else "POST",
                    "/api/v1/" + path,
                    None if body is None else json.dumps(body),
                    {"Content-Type": "application/json"},
                )
                answer = line.getresponse()
                parsed = json.loads(answer.read() or "{}")
                self.connections[key] = line
                return answer.status, parsed
            except (OSError, HTTPException, ValueError) as failure:
                line.close()
                if not reused or isinstance(failure, TimeoutError):
                    return 0, {"error": str(failure)}

    def ready(self, *monitors):
        return all(
            self.http(monitor, "ready")[0] == 200 for monitor in monitors or list(self.running)
        )

    def require_ready(self, *monitors, seconds=180):
        wait_for(lambda: self.ready(*monitors), seconds) or give_up(
            "the monitors did not become ready"
        )

    def apply(self, text, monitor=0):
        wait_for(
            lambda: self.http(monitor, "rules", {"name": "my.rules", "text": text}, 20)[0] == 200,
            60,
        ) or give_up(
            "the rules were refused: %s"
            % (self.http(monitor, "rules", {"name": "my.rules", "text": text}),)
        )

    def command(self, *words, order=None):
        names = ",".join(map(self.name, order or range(self.size)))
        done = subprocess.run(
            [self.program, *words, "--cluster", names, "--credentials", self.keys + "/admin"],
            capture_output=True,
            text=True,
        )
        log("causeline", *words, "gave", done.returncode, (done.stdout + done.stderr).strip()[:400])
        return done.returncode

    def spawn(self, command, name):
        with open("%s/%s.out" % (self.dir, name), "ab") as output:
            process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=output, stderr=output, start_new_session=True
            )
        self.others.append(process)
        return process

    def application(self, name, rate, first=1, monitors=None):
        jars = self.build + "/demo/causeline-dispatch.jar"
        classes = self.dir + "/classes"
        if not os.path.exists(classes):
            subprocess.run(
                [
                    "javac",
                    "-J-XX:TieredStopAtLevel=1",
                    "-cp",
                    jars,
                    "-d",
                    classes,
                    HERE + "/Payments.java",
                ],
                check=True,
            )
        agent = "-javaagent:%s/causeline-agent.jar=monitors=%s,name=%s,credentials=%s/agent" % (
            self.build,
            monitors or self.names("+"),
            name,
            self.keys,
        )
        process = self.spawn(
            [
                "java",
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                agent,
                "-cp",
                classes + ":" + jars,
                "Payments",
                str(rate),
                str(first),
            ],
            name,
        )
        wait_for(lambda: self.unpaid(name), 120) or give_up("the application did not start")
        return process

    def output(self, name):
        with open("%s/%s.out" % (self.dir, name), errors="replace") as text:
            return text.read().splitlines()

    def unpaid(self, name):
        """Each violation's id and time, and how many payments had been acknowledged by then."""
        rows = [line.split() for line in self.output(name) if line.startswith("UNPAID ")]
        return [(int(row[1]), int(row[2]) / 1000, int(row[3])) for row in rows if len(row) == 4]
