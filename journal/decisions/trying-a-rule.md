# Trying a rule on recorded traffic

A rule about an incident of an hour ago could not be run, and a first draft could be tested only by installing it.
[`rules try`](../../docs/traffic.md#trying-a-rule) judges a file on the records that the monitors keep.

## Options

| Option | Verdict |
|---|---|
| A second judge that is simpler | No. It would disagree with the first one day |
| The engine in the command | No. Every record would leave the monitors, and the page could not use it |
| A child process of the monitor | No. It would be a second heap to size |
| A second engine on every monitor | No. It is the fastest, but it competes with checking on all of them |
| Rewriting the batches for the tried plan | No. It would copy the reader |
| **One private engine in the monitor that is asked** | Chosen. It reads pieces as a story does, and pauses as one does |

Archiving no longer depends on the rules' windows, and a file with only a `show` can be installed.

## Figures

At 20,000 messages a second from 20 simulated nodes, for 30 s, all 20 reference rules had the same counts live, from the logs and from the archives alone.
`TraceIT` compares the reports' ids, also after the death of two monitors. On Ditto, the trial of its rules agreed with the live reports.

`bench/try 1500000 400 180` ran **once**, on 32 idle cores with heaps of 8 GB, before trials had a scratch file.

| What | Result | Target |
|---|---|---|
| Gaps in checking | None, and the rate held | None |
| A minute of `capture-answered` | 11 s | 60 s |
| A minute of `paid-release` | **115 s** | 60 s |
| `map`, from a sample of 9.3% | 6 s | |
| `rules suggest` | 27 s | 30 s |
| All 20 rules on the whole run, from the logs | **8,372 of 8,656** violations, in 115 s | All |
| The same from the archives | **8,347 of 8,656**, in 172 s | All |

No violation was false. About 2 million triggers were unchecked, under gaps, since the state outgrew the trial's share of the heap.
It now spills to a scratch file. A unit test covers that, but the run has not been repeated, so exactness at this load is not shown.

`paid-release` was not profiled. It reads a further minute before the tried one, and its searches and chains fetch and link old slices again.

## Wrong guesses

- The engine judges triggers from before a rule's installation. So the time before the tried one runs under a plan with no triggers.
- Chains cost far more than verdicts: 8,227 violations took 57 s of processor time, and 1.7 s if all held. So only a rule's first 300 get one.
- The archive dropped empty pieces, though they can declare a loss. It now keeps those. [In older archives an idle node counts as lost](../bugs/upgrades/trial-on-an-old-archive.md).

## What is open

- No property test or verifier judges trials. They are compared only with the live engine.
- `--for` was run on real monitors just once, by hand, with two of five killed.
- A receive that no installed rule names can have the time of its step's first send or end. A reply inside `allOf` may have no receive at all.
- Editing the clause that covers a send makes that send's past unavailable.
- A trial's gaps use the live wording, such as "before the rule was installed", where they mean before the records began.
- A suspect just after a `show` was installed asked whether its pattern was misspelt. The command and the page now say that the gap may have hidden the matches.
- Events that users could not write are not begun: a Kafka commit, a deletion of durable state, "this very actor", a given entity's child, and a window on `then`.
