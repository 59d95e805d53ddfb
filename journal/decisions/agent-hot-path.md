# The hooks' own cost

A message cost as much as under OpenTelemetry's agent, against an aim of half. A loop of futures ran seven times slower, and an ask twice.
`docs/agent-cost.md` has the present figures. Those below come from a busy machine, mostly as the fifth percentile of a JVM's spurts,
which moved by about 10 ns between runs where medians moved by 100.

## One way to record

A prototype had reached +97 ns against OpenTelemetry's +160 with a second, short path for plain steps. It left out actors with a stash,
nested fields and futures, and every other hook first had to build the frames that it had skipped. We kept one path and made that cheaper,
so that persistent actors gain too and there is one set of answers to test. It is slower than the prototype for a plain message.

## Futures

Most callbacks send nothing. Each still made two objects for its set-up and its completion, read the clock, asked by reflection whose code
it was, and wrote two or three records.

| Change | Why it is exact |
|---|---|
| A strand that has recorded nothing hands on its own set-up, as the same object | Sends that name one record have the same past and causes |
| Whose code a callback is, and whether it passes its value on, is asked only when the answer matters | Neither changes between set-up and run |
| A thread counts ticks of 50 ms for the one-second rule | The rule can come a tick late, never early. The sender's coarse time would have been free, but a stalled sender would make short tasks look long and give their sends to the wrong sender |
| In a recursive `flatMap`, a callback stands for the one that set it up | It follows that one already. This saved one of an ask's four records |

A callback went from about +240 ns to +40 or +50, and an ask from +1,150 to about +640 (+490 in the final medians, whose base was noisy).
An ask still writes three records, at about 100 ns each. Leaving out the strand's first record when the reply follows the set-up anyway
would save one, but another step may be the one that replies, and its causes differ.

## Messages

G1 puts a fence on each store of a reference into an old object, and the reused frames were old. Earlier work avoided single stores.
Replacing a thread's frames every 1,024 uses keeps them young and removes the fences from all of them.

We then took parts away, with a base of 125 to 145 ns:

| Left out | ns a message |
|---|---|
| Nothing | 297 |
| The fields | 272 |
| The ring | 243 |
| The clock | 238 |
| Clock and ring | 203 |
| Clock, ring and fields | 180 |

The clock and the one shared ring cost about 95 ns by themselves, and the aim allows 80 for everything. So it cannot be met with an exact
time on every record and one ring. We kept both: a coarse time would be shown in reports and used for deadlines, and the order of record
ids and the watermark rest on the single ring.

Reading fields by method handle straight into the record's words, with short ids kept inside the actor's state, removed a class and a copy.
We expected 15 ns from it and could not show any gain above the noise.

## Transport

Artery's stream actors, and TCP connections that talk to a stream, now have a flag that skips their send and receive hooks. With the
other changes here, the sharded application's p50 went from +7.5% to +4.6%.

The fix for callbacks on a stream's own thread then put a dozen new stamps on each remote message, since those actors now run with no
frame and looked like callbacks. No test and no local benchmark showed it. Counting the hooks that fire for one remote message did, and is
worth repeating after any new hook.

## The roofline

The benchmark's message makes 1.25 records. Each needs one reading of the clock, one compare-and-set, which is also its only fence, and eight stores to one new cache line.
The stamp needs three stores, three loads and 16 bytes, and the actor's state another line. The virtual machine has no cycle counters, so the least times are
estimates from the samples on those instructions. The profile is of a message of 400 ns on a busy EPYC, before the change below.

| ns a message | Least | Measured |
|---|---|---|
| The clock | 28 | 30 |
| Claiming and filling the slot | 12 | 55, of which 15 in `putLong` |
| Plan, links and fields | 5 | 41 |
| Frames and stamps | 5 | 41 |
| Inlined into Pekko's methods, by difference | | about 35 |
| In all | 50 | about 200 |

So the hardware would allow the aim of about 85 ns, and the code is four times above its floor. Beyond the clock no instruction of the agent's has more than 2% of the samples.
The time is many short dependent loads and checks, so only a second, flat path for plain steps would remove it, as in the prototype.

These trials ran on an idle machine: 18 JVMs each, shuffled, the tenth percentile of each JVM's spurts, with two standard errors.

| ns added | Message | Ask | Verdict |
|---|---|---|---|
| As it was | 205 ± 12 | 766 ± 26 | |
| Plain stores through a `VarHandle` | 187 ± 7 | 746 ± 14 | Kept. `DirectByteBuffer.putLong` had been compiled apart, and called six times a record |
| That, with no `@DontInline` | 177 ± 6 | 762 ± 25 | Not kept: small, and untried in JVMs a minute old |
| `Unsafe` for every access to the ring | 171 ± 8 | 721 ± 19 | Not kept: it meets no aim, and a wrong index would corrupt the application |
| OpenTelemetry | 169 ± 10 | 623 ± 37 | |

`bench/run agent-cost` is too noisy to show that gain. In runs that took turns, the old agent added 254, 256 and 356 ns, and the new one 224, 328 and 221.
