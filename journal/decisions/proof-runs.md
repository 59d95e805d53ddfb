# The brief's own runs, with the queue

## The questions

They were written before the runs. [The last runs](many-machines.md) answered none of them with a pass, and two had no verdict.

1. **Does the tenfold burst survive two power losses, and do ten unequal monitors carry 1.8 times what five do?** On one machine the monitors share a disk, a memory and a clock,
   and a killed process keeps its unsynced writes and resets its connections. Ten monitors of 8 cores take the burst from 14 machines of simulators. Ten of 2 cores are the fewest that a tape can overload.
2. **Do real JVMs on separate machines behave as their tapes do?** A hundred Pekko JVMs at 3,750 messages a second each need over a hundred cores. Each machine has 4, so that a successor has two of its own.
3. **Do a thousand clocks, links and crowded cores spoil it?** One machine can only imitate those.

