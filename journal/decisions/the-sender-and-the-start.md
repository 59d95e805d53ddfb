# The sender's cost for each record, and the application's start

Issue 62 asked for half the sender's cost, a start that is 0.4 s longer in place of 0.84 s, and no hooks on the framework's own traffic. **Neither of the first two is reached.**

## The sender

A packed id was spelled out, and each character was then looked at five times. The sender now finds a repeat by whole words, and a template by a `Mould`: a mask that says where the digits stand.
A common role or shape is found with no hash. A record takes as many bytes as before.

The machine was busy, so the unit is the encoder's samples in `perf`, divided by those of the unchanged writer in the same process, under C1.

| Change | `accounts` | `sharded` |
|---|---|---|
| Before | 2.79 | 2.44 |
| Words and moulds | 1.82 | 1.86 |
| The legend's look-up, and the ring's copy | 1.78 (-36%) | 1.68 (-31%) |

What remains is flat, and most of it seems to be waits for memory: `WordTable.slotOf`, the copy from the ring, and `Column.pack`.

| Tried | Result |
|---|---|
| C2 in the agent's process | 1,324 ns a record against 1,371, and 1,799 against 1,676, in runs of 12 to 20 s. It costs 20 MB, and 1.3 to 2 s of compiling. Longer runs were not made |
| A column's width from a `double`'s exponent | No change |

## The start

Of the main thread's 2,101 ms in one profile, the agent took these. The probe's threads took about 500 more. Nothing waits for the plan.

| Part | ms |
|---|---|
| `Release.fits`, which weaves every target to see that it can be done | 347 |
| `Weaver.install` | 128 |
| `AllHooks` | 95 |
| Preparing hooks | 53 |
| Weaving the same targets again as they load | 50 |
| The weaver's and the installer's initializers | 91 |

The first weave's result is now kept, which removes the second. The main thread's processor time until the start, as the median of 9 runs on crowded cores, was 1,711 ms with no agent, 2,430 before and 2,322 after.
The runs' ranges are over 600 ms wide, so that shows no gain by itself. The rest would take one of these, which were not built at first:

- Weave on another thread while the application starts. A class that loads meanwhile must wait for it, under a class loader's lock.
- Trust a jar that is known by its hash, and skip the trial and the probe. Another agent may have changed its classes.

### A spare thread gained nothing

The first of those was then built. A thread read and wove the framework's classes from the class path while the application started, and a loading class took its result if it was ready, and never waited.
On 3 quiet cores, as the median of 9 starts whose ranges are 0.5 s wide:

| No agent | Before | With the day's other changes | And the spare thread |
|---|---|---|---|
| 1.32 s | 2.39 | 2.51 | 2.51 |

The start seems short of processor time and not of threads: on crowded cores `premain` took about 400 ms, the trial weave 340, the probe 600 to 700, and the agent's process 900. More cores were not tried.
The thread was removed. It had also made `HeapIT`'s `longQueue` fail at times, since it allocated 1 to 2 MB during that measurement.

| Also rejected | Why |
|---|---|
| Run the probe beside the application's start | Two threads that initialise Scala's classes can deadlock |
| Run the probe later | The node would be judged before its hooks were known to work |
| Keep woven classes on disk | The first start in a container has no such cache |

### Where the start goes

Side by side on a quiet machine, `bench/mirror start --runs 15` gave 0.7.0 +1.01 s (0.84 to 1.30) on 1.37 s, and 0.8.0 +1.18 s (0.93 to 1.59) on 1.47 s. So 0.8.0 is about 0.2 s slower, and the earlier 0.84 s was of a faster day.
**The trial weave is that loss.** It weaves each hooked class of each of the framework's jars, used or not, and the benchmark's class path has them all.

| Processor time in ms, the mean of 5 profiles on crowded cores | No agent | 0.7.0 | 0.8.0 | With two cuts |
|---|---|---|---|---|
| `premain`: the options, some 500 hooks' annotations, and weaving the JDK | | 250 | 305 | 297 |
| Weaving, the JDK's part and the trial included | | 169 | 442 | 389 |
| The probe's own thread | | 298 | 270 | 246 |
| The keeper's thread, which lists the class path | | 185 | 258 | 277 |
| The JVM's compilers | 1,252 | 2,846 | 3,197 | 3,170 |

The two cuts are in the product. The probe's system had a class loader of its own, and so parsed all `reference.conf` files again. And the trial looked each class up twice, through all of the JDK's modules.
**They save some 80 ms of processor time, and no wall time that we could show.**

[Switches](../../experiments/parts-of-the-start/README.md) then changed one part at a time. These are added seconds, as medians of 9 starts in shuffled order, whose ranges are 0.25 to 0.75 s wide.

| | 3 cores | 8 cores |
|---|---|---|
| Control: no agent again | +0.07 | -0.04 |
| Before the two cuts | +1.39 | +1.02 |
| With them | +1.37 | +1.01 |
| The trial on two threads | +1.23 | +0.92 |
| No trial | +1.08 | +0.81 |
| No probe | +1.18 | +1.03 |
| No wait for the rules | +1.28 | +1.01 |
| None of those three | +1.00 | +0.60 |

**What stands in the way.** With every check gone, the start is still 0.6 to 1.0 s longer. That is ASM and the hooks' annotations in a cold JVM, the compilers' work on them, and a second JVM on the same cores.
Reaching 0.4 s would take classes that are woven before the start, which no JVM flag alone can give.

| Not taken | Why |
|---|---|
| Two threads | 0.1 s, within the noise, for a second thread under a class loader's lock |
| A trial for each jar, when its first class loads | It helps only with jars that are never used, and `agent-check` and the node could then disagree |

## The sender again

A profile of a burst in `local` was flat: `Column.pack` 14%, yielding 9%, TLS 7%, emptying `WordTable` 7%, and counting leading zeros 6%, which the quick compiler does not turn into one instruction.
At the steady rate, reading the unchanged credentials took 5%, and the search for dead nodes 6%.

The process no longer yields when it has idle priority, and reads credentials only if their files have changed. `WordTable` has slots of four bytes, and is emptied by moving a base.

| Percent of a core, on shared cores | Before | Without the yields and reading | And with C2 |
|---|---|---|---|
| Burst, two runs | 6.25, 6.56 | 5.27, 5.45 | 5.27, 6.25 |
| Steady, one run | 1.62 | 1.40 | 2.16 |

A process with no record to send takes 0.65%. [The agent's time](the-agents-time.md) has the figures from quiet cores.

## The framework's own traffic

That has [its own entry](the-frameworks-own-traffic.md). We had guessed that little was to be had in Artery's streams, since all inlined hooks together touch at most 60 lines, and that a mailbox's run was the thing to remove. Both held for the lines.
