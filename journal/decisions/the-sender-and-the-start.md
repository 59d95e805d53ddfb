# The sender's cost for each record, and the application's start

Issue 62 asked for half the sender's cost, a start that is 0.4 s longer in place of 0.84 s, and no hooks on the framework's own traffic. **None of the three is reached.**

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
The runs' ranges are over 600 ms wide, so that shows no gain by itself. The rest would take one of these, and neither was built:

- Weave on another thread while the application starts. A class that loads meanwhile must wait for it, under a class loader's lock.
- Trust a jar that is known by its hash, and skip the trial and the probe. Another agent may have changed its classes.

## The framework's own traffic

Not changed. In `sharded`, `bench/mirror footprint` counts 533 calls into the agent, 4,136 instructions, and 313 lines of code and 138 of data for each operation.
All inlined hooks together, among them those in Artery's streams, touch at most 33 and 27 lines, since each tests one field. So little is to be had there.

| Hook | Calls | Instructions | Lines |
|---|---|---|---|
| `Receive.enter` | 15.2 | 1,171 | 131 |
| A mailbox's run in the fork-join pool, in and out | 13.8 | 814 | 122 |
| `Send.enter` | | 791 | 65 |

The mailbox's run is the one to remove next. What mere attaching costs is still not explained: that needs runs which leave out the streams' hooks, the probe, and all hooks in turn, on quiet cores.
