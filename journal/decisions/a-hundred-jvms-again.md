# Are the links among a hundred JVMs all true?

## The question

**Are the links among 100 real JVMs all true, through a rolling deploy and a killed container? And does the application's cluster hold as well with the agent as without?**

[The last run](proof-runs-repeated.md#a-hundred-pekko-jvms-at-db36d08f3) left 457 false links, of which five were read. [The one before](proof-runs.md#a-hundred-pekko-jvms-at-debb4629) left 1,957 short chains, of which three were read.
In the last, the application's cluster came apart, and no run without the agent said whose doing that was.

One machine cannot answer it. A hundred JVMs and their successors need over 100 cores and 200 GB, and starved ones down each other whatever the agent does.

## The plan

| | |
|---|---|
| Application | 100 JVMs on 50 machines of 4 cores, at the reference load of 150,000 messages a second, with text ids. That is half the cores of the last run, for 40% of its load |
| Monitors | Five of 8 cores, with TLS and the 20 rules. One more machine keeps the time and verifies |
| Deploy | From second 40, eleven JVMs are replaced every 30 s. The oldest goes last, and alone, at 310 |
| Killed container | At 360. `causeline spool` ships what it left |
| Members that down themselves | At about 410, two machines are cut off from the rest of the application, but not from the monitors. That is what the five links that were read came from |
| Order | First with no agent, and then the same with it |

[`hundred`](../../experiments/many-machines/hundred) is each machine's part. `verify` lists every failure, and not the first five.
[The lab's log of dead letters](../bugs/tests/lab-lost-its-listener.md) was mended first.

## The rehearsals

Both ran on four shared cores, with a rolling deploy, a killed container and a member that was frozen.

| | Violations, all reported | False links, short chains | |
|---|---|---|---|
| Six JVMs, five monitors | 662 | 0, 0 | It was so starved that 99.6% of triggers lay under gaps, and no member downed itself. It shows only that the scripts work |
| Three JVMs, three monitors | 148, all in time | 0, 0 | Two members downed themselves. The killed container left one gap of 126 ms, for three rules |
