#!/usr/bin/env python3
"""ebb-1. A frozen clock on an application's machine gives no false report and no miss.

As tide-1, but for half a second the monitor's answers are only 25 ms slower than the freeze of 0.4 s
was long. Such an answer fits the wrong clock, and seems to have come back at once.
Twenty orders are closed over 2.1 s after their booking, under a window of 2 s.

CONTROL=1 delays no answer. Two arguments give another delay and how long it lasts, in seconds.
It needs root and a C compiler.
"""

import asyncio
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
from clocks import Clocks
from harness.network import blackhole
from harness.processes import sh
from harness.reports import reported
from harness.script import CONTROL, PORT, say
from harness.setups.fleet import enter_own_network
from machines import Machines

RULES = """
rule not-too-soon {
  when any receives Book(k: k)
  must not be followed by any receives Close(k: k) within 2s
}
rule soon {
  when any receives Book(k: k)
  must be followed by any receives Close(k: k) within 2s
}
"""
KEYS = [f"order-{number}" for number in range(20)]
DELAY = 0 if CONTROL else float(sys.argv[1]) if sys.argv[1:] else 0.425
LASTS = float(sys.argv[2]) if sys.argv[2:] else 0.5
PROXY_PORT, PROXY_HOST = PORT + 90, "127.0.0.99"
slow_until = 0


async def pass_on(source, target, may_be_slow):
    loop, due = asyncio.get_running_loop(), 0
    while data := await source.read(65536):
        slow = may_be_slow and time.time() < slow_until
        due = max(due + 1e-6, loop.time() + DELAY * slow)
        loop.call_at(due, target.write, data)
    target.close()


async def serve(reader, writer):
    answers, calls = await asyncio.open_connection(
        "127.0.0.1", run.port(0), local_addr=(PROXY_HOST, 0)
    )
    both = pass_on(reader, calls, False), pass_on(answers, writer, True)
    await asyncio.gather(*both, return_exceptions=True)


async def proxy():
    await (await asyncio.start_server(serve, "127.0.0.1", PROXY_PORT)).serve_forever()


enter_own_network()
with Machines(RULES, size=1) as run:
    threading.Thread(target=asyncio.run, args=[proxy()], daemon=True).start()
    sh(f"ip rule add pref 5 from {PROXY_HOST} lookup local")
    blackhole(True, "ipproto", "tcp", "dport", run.port(0))
    run.flag = run.flag.replace(run.address(0), f"127.0.0.1:{PROXY_PORT}")
    clocks = Clocks(run.work, "till")
    till = run.member("till", 0, clocks)
    till.tell("first Hop@own:till")
    till.wait_for("got Hop")
    time.sleep(5)
    till.tell("\n".join(f"{key} Book@own:till" for key in KEYS))
    till.wait_for("got Book", len(KEYS))
    booked = time.time()
    time.sleep(1.75)
    till.signal(signal.SIGSTOP)
    time.sleep(0.41)
    clocks.change(-0.4, -0.4)
    slow_until = time.time() + LASTS
    till.tell("\n".join(f"{key} Close@own:till" for key in KEYS))
    say(f"each order is closed at least {time.time() - booked:.2f} s after its booking")
    till.signal(signal.SIGCONT)
    till.wait_for("got Close", len(KEYS))
    reports, gaps = run.settle(5)
    held = next(it["counts"]["held"] for it in run.status()["rules"] if it["name"] == "soon")

false = reported(reports, "not-too-soon")
print(f"Of {len(KEYS)} orders: {len(false)} false reports, {held} violations that count as held")
sys.exit(1 if false or held else 0)
