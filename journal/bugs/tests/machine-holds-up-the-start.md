# machine-holds-up-the-start: one sick machine kept a thousand waiting

**Found by** both [runs on a thousand machines](../../decisions/many-machines.md#a-thousand-machines). A machine passed the test of its links and then lost some of them.
It still reached the collector, so it was not lost, and every other simulator waited for it for five minutes and gave up.

| Option | Verdict |
|---|---|
| A fixed time for the start, after which the collector drops whoever is not ready | Nobody is ready until all are, so that names everyone |
| Each simulator goes on without those that it misses | They would disagree on who takes part |
| Each tells the collector whom it misses, once nobody has answered for 20 s | Chosen. The collector drops the fewest machines that explain the complaints, as it does after the test of the links |

If over a quarter would have to go, the network has stalled, and all wait on. A dropped machine counts as lost, since its nodes may have joined the monitors. One that still reaches them says goodbye.

**Tests.** `lab/finds/run machine-holds-up-the-start` did not start within 90 s before, and starts now. `FleetTest` has the collector's part.

## The other faults of the lab in those runs

| Fault | Now |
|---|---|
| A successor saturated its founder's two cores | `lab/rolling` gives each half of a machine of four or more |
| Nobody knew how busy the load's machines were until afterwards | `lab/busy` prints it, and marks over 70% |
| There was no run with no agent | `lab/rolling` takes an empty `AGENT` |
| Simulators of one core were saturated, at 48% in the kernel | Not mended. Among 1,000 peers nearly each of a machine's 1,125 remote messages a second is a packet. Passing them through a grid of 32 by 32 would send about as many, by our arithmetic. Give each two cores |
| `verify` did not finish | [It is faster](../../decisions/verifying-in-five-minutes.md) |
