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

## Earlier slices in scratch files

A profile at a tenth of the load had 64% of the trial's samples in linking. Most of that was a slice being linked again, for a search, since its index had left the heap.
A live monitor has a file for those indexes, and the trial had none. It also had only about the last ten seconds of batches, and fetched a whole slice again to read one piece.

The same minute of `paid-release` was then tried with each variant, once each, on the cluster above after its load had ended. All gave 4,277,310 triggers and 803 violations.

| Variant | Time |
|---|---|
| Batches in a ring on disk | 74 s |
| Indexes on disk | 49 s |
| **Both** | **32 s**, and 44 s under the load |
| Both, with turns of 40 slices in place of 10 | 30 s |
| Both, with no archive of the trial's own | 29 s |
| Both, with no chain | 33 s |

The last three are within what one run can tell, and were not kept. With neither file it was not run again, so 115 s is from another run, under load.

**The spill did not make a trial exact.** All 20 rules on a run of 170 s still listed only 7,232 of 7,343 violations, with 396,479 triggers unchecked.
Rows can go to a file, but each key takes 48 bytes of heap, as do ended histories and living entities in part. One monitor must hold all five's, and had room for 4 million.
So keys now get the heap that rows and batches no longer need: 14 million with a heap of 8 GB.

`bench/try 1500000 400 180` then ran once more, as above.

| What | Before | After | Target |
|---|---|---|---|
| Gaps in checking | None | None | None |
| A minute of `capture-answered` | 11 s | 14 s | 60 s |
| A minute of `paid-release` | 115 s | 40 s | 60 s |
| `map` | 6 s | 8 s | |
| `rules suggest` | 27 s | **38 s** | 30 s |
| All 20 rules from the logs | 8,372 of 8,656, in 115 s | 8,659 of 8,659, in 109 s | All |
| The same from the archives | 8,347 of 8,656, in 172 s | 8,659 of 8,659, in 110 s | All |

Every rule's counts were the live ones too, with none unchecked. The same held at a tenth of the load and heap.

**Suggestions now miss their target,** and we did not find out why. `map`, which did not change, was a third slower as well, so the machine may be part of it. But every trial now also writes its batches to disk, even if no search will want them, and joins are sought.
Writing only for rules that look far is the first thing to try. Other work on the searches of step windows landed between the two runs, so not all of the gain for `paid-release` is the trial's.

## Wrong guesses

- The engine judges triggers from before a rule's installation. So the time before the tried one runs under a plan with no triggers.
- Chains cost far more than verdicts: 8,227 violations took 57 s of processor time, and 1.7 s if all held. So only a rule's first 300 get one.
- We took chains to be what made `paid-release` slow. Without any, it took as long.
- `bench/try` compared a trial's violated triggers with the number of reports. A concurrent pair is one report, so it now compares ids with ids and counts with counts.
- A closed scratch file keeps its disk until its mappings are collected, which can take long in a large heap. A trial now waits for its threads, and cuts its files to nothing.
- The archive dropped empty pieces, though they can declare a loss. It now keeps those. [In older archives an idle node counts as lost](../bugs/upgrades/trial-on-an-old-archive.md).

## What is open

- No verifier judges trials. `BlindspotsTest` and `EquivalentRulesTest` compare them with the live engine.
- `--for` was run on real monitors just once, by hand, with two of five killed.
- A reply inside `allOf` may have no receive at all.
- Editing the clause that covers a send makes that send's past unavailable.
- A suspect just after a `show` was installed asked whether its pattern was misspelt. The command and the page now say that the gap may have hidden the matches.
- Searches beyond two minutes go to the trial's own small archive. Under heavy load that holds only seconds, so those are gaps.
