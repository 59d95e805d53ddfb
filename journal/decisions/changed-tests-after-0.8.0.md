# Tests that changed after 0.8.0, and whether they are as strict

A reviewer who wrote none of the changes went through the diff from 92d3b95e8 to a0d2fc5dd. A new option, a lighter load, a wider limit or a new excuse counts as a weakening, unless the contract was changed on purpose.

"Run" means that the test was run against a planted fault. "Read" means that only the diff was read, which proves less: two of the three weakenings below look harmless in a diff.

## Fault tests and checkers

| Test | What changed | Verdict | Run or read |
|---|---|---|---|
| The audit's `one-feed` and `gaps-stay` | Any gap may come out of turn | **Was weaker, and is mended.** A gap out of turn counted as held, so nothing demanded its turn. Now only those in turn count, and a page that brings one early must advance. The reviewer wrote that mend, and no real audit has tried it | Run, on doctored records: a gap with no turn on all monitors or on one, a version that only comes early, and a page that repeats its gap. 0.8.0 refused all four, the change none, and the mend all four |
| `harness/feeds.py` | Skips such a gap | Had the same hole, and now skips only on a page that advances. It does not demand the turn itself | Read |
| `lab/deploy/chart.py` | Installs with `monitors.init=true`, which is now off by default | **Was weaker, and is mended.** Its upgrades had it off, so "an upgrade founds nothing" could not fail. That step now sets it | The step's values were rendered with `IsInstall` taken out of the chart: a Job on 0.8.0, none after the change, and a Job after the mend. The script was not run |
| `releases.txt` | Skips three new scenes on ZIO 2.0.22 | **Was an excuse for a silent miss.** The skip stays, but the open find `old-zio-joins-its-children` now shows the miss | Read |
| `forgotten-join-is-hidden` | One flow's answer takes 100 ms, and cats-effect's flow must hold | Lighter than the tester's script. What it no longer meets is in two open finds, `quick-child-of-a-scope-is-joined` and `cancelling-supervisor-joins-the-ended` | Read |
| `Simulation`, `RESTART` | Allows withdrawn overdue gaps, and limits the longest wait | As strict under the new contract, and stricter on waits. That limit comes from the length of the product's own gap | Run. An overdue gap that keeps 1 ms fails 3 of 3 seeds. The old late gap fails 1 of 3 |
| `Simulation`, `FULL_LOG`; `ShortLogTest` | A short log is short on disk too. No violation may go unreported unless time is skipped | As strict, and stricter. Both still demand the skip | Read |
| `full-log`, `coverage-says-none-left-after-skip` | Smaller archives, since a backlog may now use their room | As strict. `full-log` has the same 32 MB and the same bound, and its old sizes must now skip nothing | Read |
| The verifier's `Window.named` | Leaves out other services' steps | Right under the new contract. The 40 seeds of `ScopesAgreeWithVerifierTest` did not reach it, so two were added | Run, with the engine's mistake put back: 2 of 465 seeds fail, and both pass without it |
| Eleven mutants of the property test | Refitted to moved code | Nine are the same faults. The two `single-incarnation-*` are broader, and so may be easier to catch | All apply. Three were planted together, and each one's test failed: `plain-lost-end-ignored`, `plain-values-not-compared`, `search-by-news-skips-own-event`. The rest were read |
| `gate-names-no-test` | Its control must fail for a window that was not judged, and pass with the option | Stricter: both ways, and the exit code | Run. The control passes, and fails with a gate that lets that window through |
| `lab/check upgrade`, `pekko-upgrade` | Back to 99% across the upgrade, for 140 and 120 s | Stricter. Their text is that from before f036c83ee | Read |
| `OldCheckpointsTest`, `KeptCheckpointsTest` | The scene moved, and the old demands are back for 0.8.0's files | Stricter | Run. Forgetting format 19's rows fails 2 of 3 tests. Marking its ids as in use is not noticed |
| `RandomOrderIT`, and the scenes that poll | They poll by `Scene.isDone`, which orders nothing | As strict. The application's own looks are in `LookScenes`, but in no random program | Run. With no order from `Future.value`, 41 programs fail |
| `OrderIT.mayBeBefore` | An unknown past with no date ends at the record that names it | Stricter for "may be before". Looser for the two claims of "cannot be before", but only by a past that ends before the event | Read |
| `lab/finds/agent/run.py`, `libraries/run` | New demands, and `uncheckedAllowed` | As strict. Only `okhttp-queue` has that excuse, as the tester's script did | Read |
| `finds.tsv` | `noted-49` and `strict-other-service` are no longer open | Stricter | Read |

## Other tests

| Test | What changed | Verdict | Run or read |
|---|---|---|---|
| `CrossingsTest` | `queue` and `state` expect unchecked for violated | Follows the decision on what has lain somewhere. `state` was a true report, which is given up | Read |
| `UnmonitoredWriterTest` | A dated write in no archive is unchecked | Follows [the decision](../bugs/stores/unanswered-question-hides-a-writer.md). One true verdict is given up | Read |
| `WithdrawnGapTest` | The gap goes at once, and its end stays in the feed | As strict | Run. It fails if the end is not kept |
| `AllHooksTest` | Three more hooks may replace an object, and four more may be idle. `optional` is gone | A longer list of exceptions, each with its reason. The check is whole | Run. A misnamed hook fails it |
| `OverdueTest` | The late gap is demanded only of format 13 | Stricter | Read |
| `KafkaIT` | One planted fault became two | Stricter | Read |
| `GateTestsIT` | More tests, and a window of 8 s for 5 s | As strict. That window only has to outlast the suite | Read |
| `SourceLinesIT`, `WritesIT`, `OpeningTest`, `StrangersApp`, `ZioWaits` | More or harder cases | Stricter. The two new exceptions in `SourceLinesIT` are for new cases | Read |
| `TraceIT` | A check that was added after 0.8.0 became the find `page-54` | As strict as 0.8.0, but CI does not run that find | Read |
| `DiskTest` | A test that was added after 0.8.0 damages a disk, where it wiped it | Another case, with one more demand | Read |
| `web/test`: `story.js`, `lists.js`, `agree.test.js`, `traffic.test.js` | A copied address is opened, parts list their keys, the page shows 24 h, and new words | As strict | Read |
| `ClusterIT`, `AuditTest`, `OutlineTest`, `StoredFormatTest`, `TeamGatewayTest`, `CoverageTest`, and those with a new signature | Words, format numbers and moved helpers | As strict | Read |
