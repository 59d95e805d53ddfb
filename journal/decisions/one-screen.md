# A report on one screen

## The problem

On Eclipse Ditto a report printed 165 to 251 rows of its 287 to 473 events. Three quarters were callbacks and completions, and one report in three also held
238 events of an earlier request, behind a cached future. The text, the page and Mermaid each folded in their own way. The page folded by position, and hid a faulty send.

## Where to fold

| Option | Verdict |
|---|---|
| Store less | No. The chain is the proof, and the verifier owes each cause |
| Store an outline beside the chain | No. Old reports would have none, a report that grows would need a new one, and each better fold would be a new format |
| Make it from the stored chain, for each reader | Chosen. It is `report.outline`, and knows only events and links |
| Give it with every `GET reports/ID` | Tried. The audit compares a report by every path, rightly, so it comes only with `outline=true` |

## What gets a row

A **hop** is any event but a nameless one (a callback, a completion, a task, an element) or a receive from which the chain goes on. A timer's send is a hop, since a delay is often the bug.
Folding only the nameless events would leave about 45 rows of Ditto's, so a receive shares its send's row too. That also halves the lab's reports.

Hops then compete for 24 rows. Those that follow a marked event go first, nearest first, and the past that both branches share stops at 16 rows.
A line that would hide one hop shows it instead.

- **A shortest path was our first idea, and is wrong for futures.** Each callback is linked to the step that set it up, so the shortest way from a fork to its trigger skips every hop between. All hops between two marks compete instead.
- **Another request is told by structure, not by names or clocks.** From each marked event we go back by what set its step or callback up, and not by what it read. What follows from none of those roots is other work.
  Following the latest predecessor instead would make an I/O thread's completion the root, and the request itself the other work.
- **Loops got a line each, with no limit.** The property test drew a chain with 37 rows that way. Where loops' lines overflow, they now compete as other hops do.
- A loop's line once hid a single hop of a 13-row report, between two callbacks that looked alike. It now needs two.

## Links

A link between two rows is the chain's own, or a path with its hidden events. A path that the others imply is left out, so one row leads to another if and only if it does in the chain.
`OutlineAudit` checks both directions for every report and story that `verify` or the property test reads. Since those chains are short, `OutlineAuditTest` draws 1,500 of up to 500 events.

## Figures

| Reports | Rows before | Rows now |
|---|---|---|
| Ditto, 15 reports | 165 to 251 | 15 to 24 |
| The simulator's 20 rules, 255 reports of one log, replayed by 0.7.0 and now | 25.0 on average, at most 44 | 14.5, at most 24 |

None of the 255 has more rows than before, or more lines in all. Three did at first, since a request that had got all the way was followed to its very end.

## Whether it can be acted on

`lab/plants` has five programs with a bug each. Their first reports gave every ask the line of the helper that made it, as Ditto's did, which led to [the helper's caller](source-lines.md).
Two readers, both models that had seen nothing else, each got the five reports once. From the page, one named all five lines. From the terminal, the other named four.
For `checkout` it named line 53, the trigger, which should wait for `Paid`. The planted line is 51, the fork, whose answer nobody waits for.
Both found these confusing: "got this far" has no line, a time-out that caused a retry is not shown, and names such as "Orders orders" read like slips. The terminal's `20>` and `40x` have no legend, and "missing" names an event that the table shows as the match.

### What their complaints changed

| Complaint | Now |
|---|---|
| The trigger's line was named, and not the fork's | `why` gives the fork's line, and says which event did not wait for what. It says so only where that is proven |
| "got this far" has no line | A callback gets the line of the question that it came after, and a handler its class. A stop gets the line of the last message that led to it |
| A time-out is not shown | A future's time-out leaves no record. So a callback's repeated send is marked if nothing of the first is among its causes |
| "Orders orders" | An actor that is named after its kind is named once |
| No legend | One line under the table explains each sign that is used |
| "missing" beside a match | It is printed only where there is no match |

Five more programs were then written, with other kinds of bugs: a sender that is read in a callback, an answer that `whenComplete` drops, an argument that is worked out too soon,
a failure that counts as success, and a wrong key. One change came after we had seen their reports. In `leases` the new sentence named only the fork's line, which is innocent there.
So where the trigger's own message leaves beside the fork, `why` gives that line too.

Each planted bug is on a line that sends. One on a line that only joins futures, such as `anyOf` for `allOf`, is in no report.

A callback has no line. In `booking` the faulty callback shares its line with its ask, so that bug is easier to place than others of its kind would be.

Two new readers, again models that had seen nothing else, then got those five once each. **One named all five lines from the terminal, and the other all five from the page.**
Their complaints are not mended. A missing event that came with another key is never called out. "Is it misspelt?" misleads where a class was only sent to dead letters.
The marks can stand on innocent rows while the faulty one has none, the terminal's `step` column has no legend, and a helper's line is repeated before each caller's.
