# Runs on many machines after the rebuild

## The questions

They were written before the runs.

1. **Do ten monitors carry 1.8 times what five do, and does the tenfold burst survive two that lose power?** One machine of 32 cores carries
   that burst only narrowly, with all five alive. Its monitors share one disk and one memory, and talk over loopback. A killed process also keeps
   its unsynced writes. Ten machines of 2 cores are the fewest for the ratio, since a tape must be able to overload ten. The burst gets ten of 8 cores, as its goal allows.
2. **Do real agents behave as simulated ones do?** A hundred Pekko JVMs at 3,750 messages a second each need about a hundred cores. Each machine has 2, since a successor starts beside its founder.
3. **Does it hold on 1,000 small machines?** The [last such run](scale-runs.md#the-thousand) failed where 1,000 nodes on three fast machines passed.
   So the answer depends on a thousand clocks, links and crowded cores, which one machine can only imitate.
