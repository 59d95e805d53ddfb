# Are the links among a hundred JVMs all true?

**In every run that was verified with the mended log, they were.** The lab's old log gave 182 false links in a run like the last, and the mended one none. No chain was short.
The hardest run has no verdict, and on crowded machines the application did worse with the agent than without.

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

Two more with the old log, of which one had 3,000 messages a second, had no false link either. So a few JVMs do not show that fault.

## The runs

Each was made once, on the same 56 virtual machines, in 301 core-hours. One loop took 0.3 to 0.7 s on them, and the hosts withheld little. Traffic passes through tunnels on the machines' own cores.
Runs 1 to 4 are of 1baca5574, and the others of the tree that became a44062d02. Pekko has the settings of `many-members.conf` with and without the agent.

| Run | Agent | Lab's log | Thousand a second | What happens | Violations | Reported | In 10 s | False links | Short chains |
|---|---|---|---|---|---|---|---|---|---|
| 1 | No | | 150 | The plan | | | | | |
| 2 | Yes | Without the actor | 150 | The plan | 49,879 | 49,858 | 99.94% | **0** | **0** |
| 3 | Yes | Old | 150 | Cut in three, and all down themselves | 7,463 | All | All | 0 | 0 |
| 4 | Yes | Old | 375 | A deploy on overloaded machines. Some links are cut, and all down themselves | 42,803 | 42,789 | 62% | **182** | 0 |
| 5 | Yes | Mended | 375 | As 4 | 21,179 | All | 89% | **0** | **0** |
| 6 | No | | 280 | A JVM is replaced every 3 s, and then a container is killed | | | | | |
| 7 | Yes | Mended | 280 | As 6 | No verdict | 330,092 reports | | | |

In runs 2 to 5 nothing was false, missed, late or changed, and the longest answer took 8.0 s. The violations with no report lay under gaps.
`verify` could neither confirm nor refute 451, 0, 375 and 35 further reports, which were too close to call.
Runs 3 to 5 were made to come apart: they have `down-all-when-unstable`, a `stable-after` of 5 s and a heartbeat's pause of 8 s.

### The plan's run

Run 2 had 75.6 million messages. Its 50,309 reports hold 4.1 million links, of which 246,015 join two JVMs, and 334 dead letters. All 100 founders left and all successors joined.
The killed container left one gap, and 0.026% of all triggers lay under one. The four members that were cut off downed themselves at 462, once they could hear the others again.
That cut began at 420, and lasted 40 s in run 2 and 70 s in run 1.

### The false links

Our first guess was that any member that downs itself shows them. Run 3 was the control for that, and had none: the cut had stalled all flows before the members stopped, so only 12 dead letters were in chains.
It takes members that stop while mail still pours in. Run 4 had that, and all its 182 were read:

| How many | What the log lacked | Where |
|---|---|---|
| 181 | A dead letter: 78 of `DockRelease`, 69 of `Capture`, 18 of `Debit` and 16 of `Debited` | Five members, each within 4 s of learning that it was down |
| 1 | The link from a truck's stop to the dead letter of its `DockRelease` | One of those. The log had both events, 5 ms apart, and had no way to link them |

[Both are the lab's](../bugs/tests/lab-lost-its-listener.md). Run 5's chains have 754 dead letters and 18 `found-gone` links, and none is false. We did not check that any of those 18 is of the second kind.
The 457 themselves cannot be read again, since their logs are gone. The five that were printed are of the first kind.

### The short chains

None was short in 121,324 violations. The 1,957 were of a build that was minutes behind with late checking when it was verified. Only run 7 was like that, so **that case was not judged again.**

Some chains say that they are incomplete, for reasons that `verify` allows: 24 in run 2, and 4,666 in run 5. All but two are of `paid-release`, and say that the way to the truck is not fully known.
In the one that we read, the release never arrived, and the truck took an unrelated step 10 s later. We did not find out why its count of steps was in doubt.

### Does the agent break the cluster?

| | Run 1, without | Run 2, with | Run 6, without | Run 7, with |
|---|---|---|---|---|
| The median machine's cores in the first 40 s | 41% | 50% | 66% | 68% |
| The 90th percentile in the next 40 s | 69% | 89% | 93% | 96% |
| Messages handled, by the JVMs that lived to say so | 73.35 million | 73.37 million | 119.9 million | 112.5 million |
| The worst 40 s, in thousands a second | 132 | 134 | 200 | 133 |
| Successors that joined | 100 | 100 | 99 | 98 |
| Members that downed themselves, with no cut | 0 | 0 | 2 | 7 |
| Regions that did not hand over in time | 2 | 61 | 444 | 705 |
| The last founder left, at second | 312 | 313 | 351 | 421 |

**The cluster held in all four.** Runs 6 and 7 are as crowded as the run that came apart, and have its deploy. There members become unreachable and down themselves with no agent too. So that set-up was at fault at least in part.

**But both pairs were worse with the agent,** and two pairs cannot tell that from chance. In run 2 one machine, which reached 96% without the agent, stayed at 98 to 100% for a minute while a successor started.
That successor was briefly unreachable, and so was the next on that machine. We take it for the agent's work at a JVM's start, on a machine with none to spare. We made no profile.

The lowest address is now the first member, and so the last to leave. Pekko keeps the shards' coordinators there. We do not know whether the earlier runs had that order.

### The run with no verdict

Run 7's monitors kept `checkedThrough` within 9 s in the samples that we read, and late checking added 44,000 reports in the minutes after the load.
`verify` first gave up with "no answer in time" from all monitors, while `status` answered others. It had filled its 25 GB, so we take that for its own collector: it holds the watcher's 7.6 GB of reports and the served ones at once.
A second try, without the watcher's, needed 22 GB and about 7 minutes to fetch the reports. It was in its sixth rule when the machines had to go back, and it prints failures only at its end.

Next time, verify such a flood on 64 GB, and allow 15 minutes.
