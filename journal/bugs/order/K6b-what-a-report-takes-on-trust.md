# K6b: a report that assumes `history` or `no outside order` can be false

**Found in** the project's own records. The examination of the leads showed both on real processes.

**Why no monitor can do better.** Each case is a pair of runs that give the monitors the same records, and differ in the truth.

| Assumption | One run | The other |
|---|---|---|
| `history` | A key's history begins after a loss, and the wanted event never happened | The application broke the rule's own premise: the event came before the history's start, and was lost |
| `no outside order` | Two events race | The first wrote to a database, and a thread that read it caused the second |

A monitor must give both runs of a pair the same answer. If that is "unchecked", `history` no longer cures a loss, which is its whole purpose, and no race that begins at a
thread is ever reported. So it reports, and the report names the assumption. The third assumption, a single incarnation, had no such excuse and is [gone](K6a-single-incarnation.md).

**Test.** `lab/finds/run K6b`, expected to fail.

## Which reports say so

We went through each way in which a report can rest on an absence.

| The report rests on | Assumption | Named |
|---|---|---|
| No earlier event, back to the history's start | `history` | Yes |
| A window that `until` closes | `history` | Yes |
| No order between a match and the trigger, where one has a root later than the other | `no outside order` | Yes |
| No order between an event of `unless` and either end, with such a root | `no outside order` | It was not, as the examination of the core also found (record-7). `lab/finds/run record-7` and `ReportContentTest.anInterruptionThatARootMayHaveMissedAssumesNoOutsideOrder` show the fix |

An order can also enter where no root shows it, as when a handler reads a database, or a request reaches an actor whose steps a window counts. Every absence of an order would then need the label, and it would say nothing.
Those reports are true by the rules' own meaning of "before", which is by messages, and the manual lists such causality as unseen.
We later reversed this for order between a trigger and its matches: see [admitted-3](admitted-3-order-in-mid-flow.md).
