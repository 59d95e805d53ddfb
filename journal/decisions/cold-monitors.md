# Cold monitors, and the optimising compiler

## The problem

Five monitors that had just started met the audit's `awkward` load, 150,000 messages a second, on 8 cores with the simulator. Judging was only 2 to 4 s behind,
but a search takes dozens of rounds, and each waited for a core. `checkedThrough` got 8 s old, and 9.9% of the triggers lay under gaps.

The compilers had 35% of the cores. Worse, a method that waits for the optimiser counts all its branches meanwhile. Judging took twice the time that it did with no optimiser at all.
[Earlier tries](restart-of-all.md#cold-monitors-and-the-compiler) changed thresholds, which keeps code in that state for longer, or [lowered both compilers](starved-monitors.md), which keeps it in the interpreter.

## Options

Each is the load's first 16 to 24 s, without the audit's recorder. The machine's other cores were busy.

| Options | Greatest age of `checkedThrough` | Greatest lag of judging | Gaps |
|---|---|---|---|
| As before, five runs | 7.6 to 8.9 s | 2.6 to 6.1 s | Yes |
| No optimiser | 3.3 s | 0.9 s | None |
| One optimiser thread, and no counting while two methods wait for it | 8.1 s | 2.5 s | Yes |
| The same while any method waits | 7.7 s | 2.3 s | None |
| **That, with the optimiser at nice 15** | 3.9 s | 1.4 s | None |

The five runs were meant as five variants. `up` does not hand `CAUSELINE_OPTS` to its monitors, so they show the noise instead.

Monitors now run with the last row's options, but with the JVM's usual number of threads. No option lowers the optimiser alone, and its threads are hidden from Java, so a monitor calls `renice` on them.
The optimiser then took up to half of the cores, all of it spare. `awkward` passed, with no answer after 3.2 s.

**Cost.** A monitor that is saturated from its start is optimised more slowly. How long that takes was not measured.

The price is that compiling ends later. On 32 cores the compilers took about 35 ns a message more in a run's second minute.

## A restart of all five (K14, open)

New keys must be checked 10 s after the JVMs are started. On those 8 cores the ledger was back after 12 s, and the last skip ended after 20 s, as before.
The outage's own gap ends 3 s after the ledger's return, so the start would have to be twice as quick. One monitor's start took these core-seconds, in two runs each:

| Options | Until the ledger is ready |
|---|---|
| As it is | 6.4, 5.9 |
| Classes are not verified | 5.5, 5.5 |
| Five times the quick compiler's thresholds | 5.4, 6.0 |
| A class-data archive | 3.9, 4.2 |

None is enough, and none was kept.
