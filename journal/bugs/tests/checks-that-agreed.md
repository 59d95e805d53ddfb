# Checks that agreed with a wrong engine

## The problem

Release 0.1.0 passed a million property cases, and then reported 1,597 of 2,000 correct `mapAsync(ask)` flows. Its checks had no
waits, no hashing and no number beyond 64 bits, and `verify` said PASSED of a run that was 100% unchecked. A test double that lacks
a feature agrees with any engine about it.

## What the new cases found

On the engine of 0.1.0, 904 of the first 6,000 cases failed: invented links and false reports with a wrong hash key, a silent
miss when `hash` was added, reports that JSON could not read back, `complete` that changed, chains that stopped at their trigger,
and one key's unreadable field blinding another.

Once those were fixed, 8 of a million new cases still failed on that engine: one false report, four short chains and three needless gaps.

The first 200,000 cases on the divided engine found these, among smaller ones. Most of the rare ones need a takeover or a thread.

| Fault | Effect |
|---|---|
| A piece that began during a silence held records from after it | A silent miss |
| A restarted monitor closed a silence's gap at its own progress, which was 0 | A silent miss |
| A forward search trusted that a record had been followed, though that was for another question | A short chain, and it could have been a wrong "no" |
| A question interrupted a sequence's trigger after it was marked open | A report after `checkedThrough` had passed |
| Starts and stops from outside the time that was asked for looked like two incarnations at once | A needless gap |
| A key that waited for an answer began to watch its actor too late | Steps were not counted |
| A checkpoint did not hold the slices whose steps were still past the frontier | A silent miss |
| After a takeover, a forward search began before it knew that an earlier slice held later records | A wrong "no", and so a silent miss |
| A lost record on a thread's strand hid the rest of it from `through` | A false report |
| Witnesses took two strands of one thread for one | A silent miss |
| An unread piece's notice of lost records was not covered, nor its records if the node's next hole began later in the slice | Two silent misses |
| An `unless` condition took the match's unreadable value for an unbound variable | A false report |

Two faults were left at the time: a report that late checking made could stop growing, and counts could be wrong after a takeover.
[Both are mended](../order/wrong-answers-in-the-divided-engine.md).

## Chains through a stream

An application cannot log what an interpreter, a pool or a server does, so the verifier cannot place those events.

| Option | Verdict |
|---|---|
| Log them from hooks | The log would share the agent's mistakes |
| Skip such chains | A third of the flows would go unchecked, and they are the new ones |
| Let them pass, but check that each path through them joins two events that the log orders | Chosen |

The stream asks one question at a time, because only then does the application know the order in which its interpreter heard.
Half of the plain flows that enter this way send their ack to nobody, so a missed wait is a false report at once.

The first runs found what no small case had. The application's main thread joins its own futures while it starts, and by the
contract those cause every later send of that thread. Most reports had 1,000 events, and six of them a second put the monitors
60 s behind on four busy cores. Placing shards now has its own thread, so the check no longer shows that. The shorter waits that
remain showed a second fault: a root with a cause was not taken for a root, so no report said `no outside order`.

## Wrong guesses

- **A gap for one trigger was counted as covering none.** It is an instant long, and the log's clock missed it. `unchecked` was 0
  beside four gaps. Gaps with keys now count within the tolerance.
- **Any gap nearby excused a short chain.** That hid most of the missing assumptions above. Only a gap with no keys does now.
- **Twins.** All 23 failures in the first 150,000 cases with waits were the verifier's: two reads by one lane at one time, or a
  search that began from a send whose stated time is that of an earlier record. It now searches from receives first, keeps two ids
  from taking one event, and prefers the twin that is a cause.
- **Three added matches at most** was tried as a check. 33 of 12,000 cases failed, since the engine may add up to three that are
  nearer and three that are later. [It is enforced now](../order/wrong-answers-in-the-divided-engine.md#a-reports-growth).

## A dead node

The limit of 1% unchecked could not be met by any sound monitor. [node-killed.md](../../decisions/node-killed.md#the-limit-that-replaced-it) has the limits of
`verify --killed`, which replaces it.

## Many machines

The one run on 1,000 machines had no verdict: faulty links broke deadlines everywhere, and `verify` did not finish.

- **Links are tested first,** with more bytes than one packet holds. The machine with the most failed links is left out first.
- **Logs are shipped as they grow.** A lost machine still takes the end of its log with it, and the monitors may have those
  records. Holding each message back until its record was shipped would be exact, but would slow every hop by a round trip. So what
  that moment could change is counted and not judged. `sim --kill` loses no log, and stays the exact test.
- **Searches under a timely gap share a budget,** since those triggers cannot fail a run. Skipping them altogether would lose the
  count of violations, which is how the share of reports is known.
