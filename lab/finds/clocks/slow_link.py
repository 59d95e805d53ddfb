"""A relay between the agents and a single monitor, which can delay one direction."""

import asyncio
import threading
import time

from harness.network import blackhole
from harness.processes import sh
from harness.script import PORT

RELAY_PORT, RELAY_HOST = PORT + 90, "127.0.0.99"


class SlowLink:
    """Agents that start from now on reach the monitor only by it. It needs a network of its own."""

    def __init__(self, run, direction, delay):
        self.port, self.direction, self.delay = run.port(0), direction, delay
        self.slow_until = 0
        threading.Thread(target=asyncio.run, args=[self.listen()], daemon=True).start()
        sh(f"ip rule add pref 5 from {RELAY_HOST} lookup local")
        blackhole(True, "ipproto", "tcp", "dport", self.port)
        run.flag = run.flag.replace(run.address(0), f"127.0.0.1:{RELAY_PORT}")

    def slow_for(self, seconds):
        self.slow_until = time.time() + seconds

    async def listen(self):
        await (await asyncio.start_server(self.serve, "127.0.0.1", RELAY_PORT)).serve_forever()

    async def serve(self, reader, writer):
        answers, calls = await asyncio.open_connection(
            "127.0.0.1", self.port, local_addr=(RELAY_HOST, 0)
        )
        both = self.pass_on(reader, calls, "up"), self.pass_on(answers, writer, "down")
        await asyncio.gather(*both, return_exceptions=True)

    async def pass_on(self, source, target, direction):
        loop, due = asyncio.get_running_loop(), 0
        while data := await source.read(65536):
            slow = direction == self.direction and time.time() < self.slow_until
            due = max(due + 1e-6, loop.time() + self.delay * slow)
            loop.call_at(due, target.write, data)
        target.close()
