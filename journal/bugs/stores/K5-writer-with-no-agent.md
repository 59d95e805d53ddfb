# A journal's writer had no agent

K5 was known from the project's own records, and the examination of the leads showed it: a JVM with no agent persists 20 payments and exits, and its monitored successor recovers them and releases
the goods. That gave 20 false reports and 20 silent misses. No payment had a record, so no search was ever made.

## What was weighed

- **Every recovery without a known write is a loss.** An entity that was passivated an hour ago has no known write either, unless every state is remembered. A healthy cluster would have had gaps after each deploy.
- **The persistence id's partition remembers its state.** That is exact, but the trigger's partition would have to ask all 60 before each verdict by absence, and so wait for the slowest.
- **Marking the writer in the journal.** The agent must not write there.

## The fix, which is partial

Each slice tells every partition a 16-bit print of the states that actors wrote or stopped with, and of those that they recovered, with the event's age. A recovery proves an unmonitored writer if
its print was never reached, or if its event is older than the first monitored write. `JournalUse` keeps the time until which that writer may have been at work.

A `preceded by` whose window reaches back that far then needs a walk through the trigger's past. Each recovery there must be older than the window, or have its write. Otherwise the trigger is unchecked. `IncarnationsTest` shows it.

The prints only ever prove a writer, so a monitored system gets no gap from them.

## The second attempt

Those prints fill up, and forward and concurrency clauses did not allow for such a JVM at all. Each of these gave 20 false reports and 20 silent misses of 20 with 0.3.0, and now gives none.

| Script | Run | Fix |
|---|---|---|
| K5b | Some actor has persisted 3,000 events at once | `RecentStates` keeps a long print of each recent state, once for each monitor and in no checkpoint. It speaks only of a time of which it has every write |
| K5c | The other JVM recovers a booking, and takes its payment | `followed by` needs a walk that finds no write after the trigger. Concurrency is unchecked. A search says no only if no path can have left by a write and come back by such a recovery |
| K5d | A removed member does the same | The same for `followed by`. Concurrency was unchecked already |

A long window that forbids an event cannot wait for that walk, since its gap is due in 10 s. It is flagged at once. `UnmonitoredWriterTest` shows all of this, and was seen failing.
The long print travels in the half of a word that 0.3.0 ignores, so no format changed.

**Cost.** A thirty-second of the heap for slices, once journals are used, and up to 74 KB more in a slice's outline. After a persistent cluster has removed a dead member,
a missing later event is mostly a suspect and `must not be followed by` mostly unchecked, until `nodes gone`.

## The third attempt (K5f)

A write was still missed if it was recovered after `RecentStates` had forgotten its time, after the monitor had restarted, or near a loss. A restart could so forget a writer that had been noticed since the last checkpoint.
K5f shows the first: 20 false reports and 20 silent misses of 20 with 0f09c91f, and now none. With a monitored writer in its place, all 20 true violations are reported, with no gap.

- `JournalWriters` asks the archives about such states before any pass takes their slice. An answer proves a writer only if it covers every slice that could hold the write.
- A loss no longer explains a write that was never seen. Its record may be in that loss, but nothing can tell that from another JVM's write.

`UnmonitoredWriterTest` has both, seen failing in six cases, and a case that slow archives do not leave checking behind.

**Cost.** A slice can wait 0.5 s, and a monitor waits for about a twentieth of its time at most. A remark now carries the whole state, as part of protocol 4. A recovery of a write whose record was lost
leaves the same doubt as another JVM's write, also on a busy journal.

## The fourth attempt

A monitor now [gets the writes that it missed](shift-1-absence-forgets-writes.md) from the others.

After a restart of all, none has them, and a fresh write with a timestamp was missed for 2 minutes. One of those minutes was a slip: the earliest time of a write was reckoned from the latest, which is cut off at the recovery.
The other allows for wall clocks. Now a timestamp over 10 s after the unseen time is believed, once the others have answered. `UnmonitoredWriterTest` has the case, seen failing.

**Cost.** If wall clocks differ by over 10 s, a monitored write just before such a restart can leave a doubt when it is recovered. A run with no fault cannot.

## The fifth attempt

A slice names 4,096 recoveries, and the rest were passed over as if a monitored node had written them. One more now leaves the doubt of another JVM's write, until that slice's end.
`UnmonitoredWriterTest.aRecoveryThatItsSliceHasNoRoomToNameIsInDoubt` was seen failing.

**Cost.** Over 40,000 recoveries a second leave the verdicts by absence around them unchecked, though all writers may be monitored.

## What is still open (K5e)

**A JVM whose writes no monitored actor recovers cannot be noticed.** Take a rule that a booking is followed by its payment, and an actor that persists a booking and stops. In one run nothing else happens.
In another, a JVM with no agent recovers the booking and receives the payment. The monitored JVM does the same in both, so the monitors get the same records and give the same verdict. Only the first run breaks the rule.

| Way out | Why not |
|---|---|
| Leave both unchecked | No missing later event is ever reported for a flow that persists, and a run with no fault has gaps |
| Let the agent read the journal's latest number at the window's end | The other JVM need not write: if it only recovers and receives, the journal is the same in both runs too |

So the rules must [declare the journal](../services/noted-7-writer-with-no-agent.md#the-declaration), which takes the first way for those who need it. `lab/finds/run K5e` does.

A write that no monitor remembers is also missed if no rule reaches over a minute, so that there is no archive, if the archives lack its time, or past the questions' allowance. To doubt those would give a busy monitored system
lasting gaps if its journal has no timestamps. To ask the recent slices would link them all again just after a takeover.

## What it leaves unchecked at a first attach

A JVM with no agent gave 2,000 entities one event each, and exited. Its monitored successor then ran 50 flows a second for 40 s, each through one of those entities. One monitor judged five rules with 1,900 triggers each.
These are the unchecked triggers, from one run each.

| Clause | Decided by an absence | Events an hour old | Events of the last minute | No timestamps |
|---|---|---|---|---|
| `must be preceded by`, 10 s | 100 | 0 | 100 | 100 |
| `must not be preceded by`, 10 s | 1,900 | 0 | 1,900 | 1,900 |
| `must be followed by`, 2 s | 100 | 1 | 100 | 100 |
| `must not be followed by`, 2 s | 1,900 | 8 | 1,899 | 1,899 |
| `must not be concurrent with`, 2 s | 1,900 | 111 | 1,900 | 1,900 |

Every trigger whose event was seen was decided. By the code, with timestamps the doubt ends one window and a minute after the last unmonitored write. Without them, as in durable state, it returns with each old state that is recovered.

The first run of the script K5 passed for a wrong reason. An overloaded method made a hook fail, and that gap covered the triggers. `pekko-moving` showed it.

## A lost node's first entity

A lost node that had never run an entity was taken not to run one while its records were missing. For an entity that now follows from the contract, since it would have to join the cluster first. For a persistent actor it does not.
So each agent says whether the persistence library is on its class path. Such a node's loss counts for a window since whose start a journal has been used, if the trigger's node is related to one that has run an entity or a persistent actor.
