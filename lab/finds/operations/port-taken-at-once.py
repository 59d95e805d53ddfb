#!/usr/bin/env python3
"""Without TLS, another user's program takes a monitor's ledger port the moment that it dies.

It must be sent no call. This needs root. CONTROL=1 starts the program two seconds later.
"""

import subprocess
import sys
import time

sys.dont_write_bytecode = True
from harness.script import CONTROL, say
from harness.setups.faults import FaultyCluster

# It speaks enough HTTP/2 to be sent calls, and prints how many bytes of them came in 4 s.
LISTENER = """
import os, socket, sys, threading, time
received = []

def serve(link):
    link.sendall(bytes([0, 0, 0, 4, 0, 0, 0, 0, 0]))
    stream = link.makefile("rb")
    stream.read(24)
    while len(head := stream.read(9)) == 9:
        body = stream.read(int.from_bytes(head[:3], "big"))
        received.append(len(body) if head[3] == 0 else 0)

def accept():
    while True:
        threading.Thread(target=serve, args=(server.accept()[0],), daemon=True).start()

print(flush=True)
while True:
    try:
        server = socket.create_server(("127.0.0.1", int(sys.argv[1])))
        break
    except OSError:
        time.sleep(0.001)
threading.Thread(target=accept, daemon=True).start()
time.sleep(4)
print(sum(received), flush=True)
os._exit(0)
"""

with FaultyCluster() as c:
    c.start(c.members)
    c.await_ready()
    c.sim("--rate", 1000, "--nodes", 2, "--seconds", 120, "--bug-rate", 0.2)
    c.await_load()
    total = 0
    for _ in range(3):
        victim = (c.leader() + 1) % 5
        if CONTROL:
            c.kill(victim)
            time.sleep(2)
        with subprocess.Popen(
            ["/usr/bin/python3", "-c", LISTENER, str(c.port(victim) + 2)],
            user=64123,
            cwd="/",
            stdout=subprocess.PIPE,
        ) as listener:
            listener.stdout.readline()
            if not CONTROL:
                c.kill(victim)
            received = int(listener.stdout.readline())
        say("the other user's program received", received, "bytes")
        total += received
        c.start([victim])
        c.await_ready()
    print(f"another user received {total} bytes of the ledger's calls")
    sys.exit(1 if total else 0)
