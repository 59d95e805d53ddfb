# Floods of true violations

## The problem

[The large runs](proof-runs.md) showed four faults.

| Run | Fault |
|---|---|
| A rolling deploy of 100 JVMs | A deadline was truly broken 1,000 times a second, and 21% were reports in time. The monitors used a third of their cores, and late checking made 200 reports a second |
| The same | 110,000 triggers were unchecked for missing records, though none was lost |
| Ten machines lost | 12% of the violations whose events had arrived became a report or a suspect |
| The same | `causeline gaps` took over 20 s |

Counts here are from a tape of four Pekko JVMs that were replaced one by one behind `SlowHops starved`, played to five engines in one process.
Its first 84 s give 968 reports of `capture-answered`, of which 435 grow.

## Every chain fetched the JVM's start

We had read the archive's profile as the postings of busy keys. It was the look-up of single old records, in every catalog of every monitor.
The load's thread had waited for its application's set-up, so each chain began with some 25 records from the JVM's first seconds. `OldRecords` was there to share those, and failed twice:

- A cold JVM's handlers are slow, so those steps are shipped as tentative. A record was offered before it had its outcome, and so refused. Each chain fetched it again, and many searched for its outcome again.
- Its 8,192 slots also took every record over 10 s old that a search had passed through. We only read this from the code.

A record is now offered once it has its outcome, and only if a chain asked for it. Two generations keep those that are used again. A key whose partition knows the record's fate asks as before.

| For the 968 reports, whose events were the same | Before | After |
|---|---|---|
| Questions | 132,235 | 49,639 |
| Look-ups for the set-up's records | 8,875 | 239 |
| Searches for their outcomes | 15,586 | 244 |

In the large run those records were over 2 minutes old, so each look-up went to all archives, whose one thread was 70 to 80% busy in late checking.

## The flood gave way to a lag that it did not cause

The run made 120 to 350 reports a second in time, which is the assured allowance. Beyond it a clause got nothing once any five keys of its monitor were 2 s behind, and `paid-release`'s searches nearly always were.
Fewer chains shorten a search only if its rounds queue behind theirs.

| Option | Verdict |
|---|---|
| A later threshold for the lag | It is right for one length of search, and slower to meet true overload |
| Go by the process's idle cores | A monitor whose host withholds its cores looks idle, and so does one with a single busy thread |
| **Go by how long an answer takes** | Chosen. That includes the turns at both ends, the archive and the network |

While answers take under 250 ms on average, a flood goes by how far the slices have been taken, and by the ledger's room. Keys that have searched for four rounds, and have begun no chain, take none of that room.
A clause is then blamed for its cost only if 3% of its own rounds come over 3.2 s late. Late checking still goes by the whole lag, so it yields first. So do retries, unless answers take under 125 ms: a violation that was refused for a moment can then still be in time.

A turn with 32 answered keys is now shared between threads after 3 ms. It ran alone for up to 50 ms, which each round of each search then waited for. Late passes stop after those 50 ms, so they had only ever had one thread.

**Cost.** Searches that take a steady 5 s in quick rounds no longer give way, so `checkedThrough` is that old. `SlowRoundsTest` demanded a gap for them. It now demands none there, and one at 6.4 s.

**What did not help.** Fetching a report's explanation beside its causes should have saved a third of the rounds. It saved 1%, since the way to the actor and its explanation are the longest sequence themselves.
Asking all slices of a short window at once for its effects saved 12% of the questions and no time. We left it out, since correct flows use that search too.

## An answer that is given up read as a loss

The tape gives no gap for missing records in one process, where no question times out. On a monitor, a key goes without its answers after 6 s, or when it holds its partition up beside a hundred others.
A count of steps then sees a partial reply, and noted a loss. The run's example fits: it names no loss, and its truck had just woken to a backlog of 22 s. We have only that one example, so this is the likely cause and not a proven one.

Such a trigger now has the cause `slow-search`, unless records of its time are missing. A late pass waits 30 s for an answer, since nothing checks its triggers again.

## Suspects

Two things kept them back. The rule about time that is still to be checked late was not one: it applies only to a node that has returned.

| Limit | Effect | Now |
|---|---|---|
| 300 a second, less a charge for each refusal | `capture-answered` had 29,000 unchecked triggers, and one that was refused was never tried again | Up to 2,400 a second, and 30 s of that at once, while the monitor is well in time and the ledger has room. The rest are put off as a flood's reports are, and a late pass takes the larger allowance at once |
| A suspect behind the overdue gap was dropped as already told | The run was over 10 s behind for 50 s after the loss. Its first passes paid for those chains, and its late passes took them for shown | Only the partition's own progress counts as told |

A suspect's key keeps its row for longer, and on a monitor with no room that pushed open matches out (`LateWithLittleRoomTest`). So neither applies once the state has run short.
A limit remains because a loss also makes suspects of correct flows. Half a fleet that is cut off could otherwise fill the ledger.

## The list of gaps

The command read every key and every suspect's chain, only to count them. After 20,000 keys or 200 suspects it now asks for gaps in brief, which reads neither, and says "at least".
A stored count would have needed a new format, and could not tell the keys that two parts share. With 3.2 million keys and 10,000 suspects it took 2.5 and 3.7 s in place of 9.8 to 15.4, on a crowded machine.
`gaps --json`, `gaps ID` and the page still read them all. `ManyKeysApiTest`, which is expected to fail, shows it for the page: serving 100,000 keys that it does not show allocates 19 MB, and a brief list 0.3.

## On five monitors

Each pair of runs was made once, side by side, with 16 cores each. They have the changes above together, but for the earlier retries and the guard for short state.

| `NODES=100 JVMS=10 RATE=120000 LENGTH=90 SEED=11 bench/real starved` | Before | After |
|---|---|---|
| Violations; reported in the end | 17,190; all | 17,850; all |
| **Reported within 10 s** | **44%** | **49%** |
| Questions in 1,000 messages | 70 | 54 |
| The archives' threads, in ns a message | 5,387 | 1,137 |
| The longest answer | 8.0 s | 9.8 s |

Nothing was false, missed or late. The host withheld about 40% of the cores in this pair, so it is also a run of starved monitors, and **does not show that the target is met.** Clauses still gave way in both.
The longest answer came nearer to its limit. We take that for the price of giving way later, and did not confirm it.

| 10 of 100 simulated nodes lost, at 250,000 messages a second, removed after 10 s | Before | After |
|---|---|---|
| Violations | 8,976 | 9,034 |
| With a report or a suspect | 84.5% | All but one |
| **The same, with a whole chain** | **82.7%** | **98.2%** |
| `causeline gaps` | 9.3 s | 2.7 s |

The monitors kept up here, so this pair does not try the suspects behind the overdue gap. Only `ManySuspectsTest` does.

**What is left of the suspects.** In a smaller run all 11 short chains were of `within 5 steps`. The truck had started afresh, and its first step followed the trigger only by accident, some 20 s later.
To show that takes a search across the loss for each step, which suspects go without on purpose.

**What is left of the flood.** A report still takes about 11 rounds and 50 questions, with its growth. Three quarters of those ask every monitor what followed an event, since records do not point forward.
Each growth also costs every voter about 0.4 ms on its one thread, to unpack, merge and pack the report again.
