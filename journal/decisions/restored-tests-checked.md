# Checking the changed tests against planted faults

**The problem.** Tests were [restored](restoring-the-tests.md), and others were changed beside fixes. A changed fault test must be as strict as it was, and reading had let weak ones through before.

**The method.** A checker who wrote none of the changes since 59572c8e0 read each of them, and ran the test against a fault. The plants are the checker's own, unless marked. Each test also passes with no plant, or fails as expected for its stated reason.
"Weak" is the form at 59572c8e0, and "original" the one before that. A class's name is a Maven test, an id is a find, and a list of numbers is the arguments of `lab/conformance/run`.

## Those that asked for less

| Test | Plant | Run | Result | Now |
|---|---|---|---|---|
| T6, as first restored: no engine got a batch of a node that it had seen go | The engine throws on such a batch | `100 8000000000,0 REMOVED_NODE` | Original: 41 fail. Restored: none | Mended by its author. 41 fail |
| T13, as first restored: any gap excused every difference on a slow network | The short path counts a held trigger twice there | `compare 40 0 SLOW_NETWORK` | Original: 13 fail. Weak: none. Restored: 6 | Mended by its author. 13 fail |
| The audit's 409: one failed apply excused every later one | A 503 at 2 s, a success at 20 s, and a lone 409 at 40 s | `errors_are_documented` on that record | It passed | Mended by the checker. It fails |
| services-replay: any gap of an unknown class passed | In a real run's record, the gaps stay open, or cover all rules | `lab/services/check.py FOLDER late` | Both passed | Mended by the checker. Both fail, as do all keys, another cause and a lacking report |
| `DiskArchiveTest`: only the claim was tested, and no longer the archive | The archive owes the ledger room at once | `DiskArchiveTest` | It passed | Mended by its author. It fails |
| `ShortLogTest`: three logs of 8 KB became 32 KB, since the harder forms fail | The real fault | `ShortLogTest` | Both harder forms had been left out | Mended by its author. The one of 8 KB passes, and the other is expected to fail (rescue-leaves-a-chain) |
| The scene `unlisted-eventLoop`: "ordered" became "may be before" | The real change | Read | 0.8.0's manual promised that order | **Still weaker.** [The verdict was given up](../bugs/order/task-on-a-servers-pool.md). The old claim is the open find lone-loop-doubts-two-givers |
| The property test's logs: none had kept old slices, and then all did | The engine throws where late checking lacks a slice | `120 0,10000000000 LONG_SILENCE` | Before: 13 fail. After: none | Mended by the checker: half of the cases have each, and 5 fail. In the short half, a rare case may still fail as seed-150010059722 did |

**The 409s had another cause than was thought.** They were taken for applies that overlapped. In the record of that healthy run, one of five did. The other four passed the new check only because applies to spare ports had been refused a connection.
Each of the four came after its client had been idle for over 30 s. By reading, the monitor had closed that connection, the request for a basis failed, and the client sent an old one. The audit now connects anew, and notes the basis. Its scenario `healthy` passes with that.

## Restored tests

| Test | Plant | Run | Result |
|---|---|---|---|
| T1 | The real fault | noted-7-undeclared, K5e-undeclared | Each has 20 false reports and 20 misses. By diff, they are the old cases |
| T2 | The real fault | `WronglyGoneTest` | Two reports where one is true |
| T3 | The real faults | noted-5-no-spool, noted-6-no-spool, admitted-23-unknown, upkeep-7-by-hand, noted-36-contained | All fail for their reasons |
| T4, and the assumptions | The real faults | `PingsTest`, misspelt-as-another-class | 486 and 46 batches are misdated; one false report and one miss. The deleted case did freeze for 0.4 s, and is a row that passes |
| T5 | The engine naps for 4 s after a late batch | `40 168000000000` | Weak: none fail. Now: 5 |
| T5 | Slices wait until a silent node's 11th second | `30 8000000000 KILLED_NODE` | Weak: none. Now: 4 |
| T5, T6 | The real faults | Seeds 100000008863, 140030007698, 150010075194 and 190000000213, in strict mode | Late by up to 1.6 s, and a gap over a decided trigger |
| T6 | The author's: a removed node's late batches are ignored | `2 8000002481,8000004821` | Weak: none. Now: both |
| T9 | Checkpoints of format 19 are refused | `lab/check upgrade` from 0.8.0, at a fifth of its rate | 423 of 437 are reported, so it fails, where `reported > 0` would pass. With no plant all are. `pekko-upgrade` was only read |
| T10 | Checkpoints of format 19 are refused | `KeptCheckpointsTest` | All three fail |
| T10 | None | `old-agents.py 0.8.0` | Every violation is reported |
| T12 | No new series after a refusal; and the author's, that a refusal is ignored | `SingleFaultsTest.aGapThatWasLongOnItsWay…` | Weak: passes both. Now: fails both |
| T13 | A silence ends 0.3 s later | `compare 20 0 SILENT_NODE` | Weak: none. Now: 18 |
| T14 | A race's suspect leaves out all earlier values | `1 196100000483`, the one of 2,500 cases that shows it | Weak: passes. Now: fails |
| T15 | The agent once gives up a monitor after 30 ms | `FailureOrderIT` | Weak: passes. Now: fails |
| T17 | A silence's gap begins 40 s early | `LongFlowsTest.norIsOneWhenFaultsOverlap` | Weak: passes. Now: fails |
| T17 | Records with a gap after the faults: of `hseq`, and of `seq` with no loss | Mill's `check_healing` | Both fail |
| T21 | The wall clocks' distance is stored 10% short | oracle-1-small | It fails |
| T21 | Checkpoints are put off at over 90% load | `CheckpointScheduleTest` | Weak: passes. Now: fails |
| T22 | A stored capacity of 990,000 | `times_capacity 1`, by itself | 1,400,000. No benchmark was run |
| Chains that stop at a read | They stop at each read of a journal | `60 100000000000 EXITS` | Weak: none. Now: 4 |
| The same | They stop at each read of Kafka | `200 100000000000 EXITS` | 13 fail, but none of the first 40 |
| Early stamps | The mutant search-trusts-news-beside-a-loss | `EarlyStampsTest` | Three false reports |
| `verify`, open gaps and notices | A closed gap counts for 2 s more; a notice may begin earlier than its gap, or have more nodes | `VerifierTest`, `SightingLogTest` | All fail, the last only since a case was added |
| Braid's notices | The author's three records | `Check.answers` | All fail. The deleted copy of Loom differed only in one printed line |
| The audit's notices | The author's three records | `test_checker.py` | The weak form misses all three |
| Mill's `record.py` | A gap comes out of turn, and never in its turn | `Recorder.check` | It fails |

**What is still excused, or not caught.**

- T5 and T6 are as strict as the originals only in strict mode, which the finds use. Outside it, late nodes with lost batches keep the stand-in, and a gap may span a decided trigger beside an unrelated death.
- T12 passes if a refused engine is kept, or its unsaved checkpoints are. The original's case, a refusal of a monitor that keeps its partitions, can no longer happen, so these may change nothing. That is not shown.
- T13 still lets the paths differ on a slow network if their gaps and their numbers of messages do. Of 161 such cases, only seed 7000000078 needed that.
- T14 still allows nine matches in a run with an exit.
- services-replay allows two closed gaps where it allowed none, and is open again for another reason.

**A new failing seed.** With no plant, 196100001276 fails: a suspect beside a killed container blames an expired id, and names no loss. It was not traced, and is the open find seed-196100001276.

## Other changes

| Test | Plant | Run | Result |
|---|---|---|---|
| `RetentionTest` | A restored limit of size acts at once; it never acts | `aRestoredLimit…` | Both fail |
| `MemoryPlanTest`, `PeerNetworkTest` | Frames for peers never give way | Both | Both fail |
| `UnknownNamesTest`, whose scenes now archive | None | Its old form | It passes, so the option hides nothing |
| Weir's withdrawn gaps | In a real record they have a trigger left, another cause, or no end | `Check.feed` | Each time 31 gaps are lost on five monitors |
| `Owed`: a `persists` with a forward window may be unchecked beside an unrelated death | None | 400 such cases, with the old form | **Looser,** as the contract allows for any write. None of the 400 needs it |
| `LostMachine`: a `persists` has arrived only once it is confirmed | The one for T6 | `2 8000002481,8000004821` | **Looser,** since no record exists before that. Both still fail |
| The property test's agents date old causes | None | Read | Those of 0.8.0 do too |
| The lab's log of dead letters, which now follow their recipient's stop | None | Read | It finds the stop by the recipient's reference, which is of one incarnation. No test has a second actor's stop |
| Weir and Yard repeat a change that gets 409 | None | Read | The old demand was against the manual. But a needless 409 now passes both, and only the audit would see it |
| The agent's scenes, `CallsIT`, `HistoryEndTest`, `LossTest`, `EarlyReadTest`, `PieceStoreTest`, the webhooks' and the gateway's tests, load-4, full-log, fleet-paused, upgrade-drops-every-copy | None | Read | Claims were added, or moved unchanged |
