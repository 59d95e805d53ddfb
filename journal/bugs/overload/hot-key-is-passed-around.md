# In a burst, a hot key's partition is passed around and makes other rules late (open)

**Found by** a tester who tried [new shapes of overload](../../decisions/a-tester-of-the-limits.md). It was not compared with 0.8.0.

**How it showed.** Five monitors on three cores checked `paid-release` through a burst from 45,000 to 450,000 messages a second. With the two rules of `hot-keys.rules` beside it, one or two monitors at a time fell 35 to 55 s behind, and which ones kept changing.
All rules lay under the overdue gap until well after the burst. No trigger of the hot rules gave way. In the one of these runs that was verified, nothing was false or missed.

| Run | Reports of `paid-release` over 10 s | Slowest | Changes of a share |
|---|---|---|---|
| Hot rules, seed 6 | 9 of 390 | 51.7 s | 26 |
| Hot rules, seed 7 | 18 of 395 | 38.5 s | 32 |
| Without them, seed 7, at the same time on other cores | 0 of 395 | 2.8 s | 0 |

The machine was shared. A further run, whose cores others had from its start, was late throughout and is left out. At 200,000 a second on four cores, the hot rules made nothing late.

**It breaks** [the promise](../../../docs/monitors.md#a-costly-rule) that in a burst a clause that dominates gives way. The overdue gap flags the late reports, so none is a silent miss.

**Cause, by reading and with no profile.** One key is judged by one thread. `Effort` counts no time for a trigger that takes little work, and each trigger adds to its clause's allowance, so mere load on one key never makes a clause costly.
`OwnShare` then takes the key's owner for a slow monitor, and lowers its share. The partition's next owner replays it from a checkpoint, looks slow in turn, and passes it on. Other rules' keys in that partition wait throughout.

**Not tried.** A share could stay as it is while one partition alone holds its monitor up. A clause could give way once one of its keys takes a whole thread.

**Test.** `lab/finds/run hot-key-is-passed-around`, which is expected to fail.
