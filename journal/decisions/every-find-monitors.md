# Running the finds of the monitors' side on 0.8.0

**The problem.** Most finds had not run since 0.7.0. Since then a queue had replaced skipping, coverage had become the stored fact, and the reports' text and the command had been rebuilt.
Every find was to run again. This entry has the 394 of seven folders and of `lab/services` and `lab/calls`.

**The result is a miss: 156 ran, and 238 did not.** Of those that ran, 153 passed in their last run, and 3 have no verdict. None showed a false report or a silent miss.

| Folder | Finds | Ran | Passed | Not run, but marked `ci` | Not run at all |
|---|---|---|---|---|---|
| `losses/` | 64 | 48 | 47 | 1 | 15 |
| `recovery/` | 81 | 43 | 43 | 0 | 38 |
| `clients/` | 72 | 42 | 42 | 4 | 26 |
| `ledger/` | 42 | 9 | 8 | 0 | 33 |
| `overload/` | 32 | 6 | 5 | 0 | 26 |
| `clocks/` | 42 | 5 | 5 | 0 | 37 |
| `operations/` | 32 | 3 | 3 | 1 | 28 |
| Services and calls | 29 | 0 | 0 | 13 | 16 |

The last runs were on ccd5a1958 (94 finds), b5bb00467 (37), db36d08f3 (12) and a41ee0717 (13). Only those 13 ran after the last change to the engine.
`old-clusters` opened the clusters of all seven earlier releases whole, on b5bb00467.
Seven controls ran on a41ee0717, and passed: `all-empty`, `ebb-1`, `history-1d`, `noted-5`, `noted-6`, `oracle-1-adrift` and `upkeep-7-replaced`.

## Method

Several finds ran side by side on five to nine cores of a busy machine, whose host at times withheld 40% of the processor time.
The first guess was that finds mostly wait, so that eight could run at once. But a lightly loaded monitor took 15 to 25% of a core, and with eight finds the monitors did not even start.
Four to six at once gave about two finds a minute. So those that touch losses, late checking, stories and groups went first.

To save processor time, nearly all runs used an archive of shared classes. **In 128 of the last runs, monitors and simulators also had only the quick compiler,** which is not how they ship. Its gain was not measured.
No script's limit, load or seed was changed.

A search for texts that the scripts look for, and that 0.7.0's sources have and today's lack, found no outdated one.

## Two scripts had stopped showing anything

| Find | Cause | Mend |
|---|---|---|
| `runaway-slice` | It planted its fault in the linker, which had moved to another package. `runaway-leap` uses the same plant | The path |
| `census-4` | The harness had begun to send the short form of `Causeline-Basis`, which earlier releases refuse | It sends the long form, which means the same |

Both then passed.

## Those that failed on crowded cores, and then passed

| Find | Crowded | With more room |
|---|---|---|
| `press-7` | Twice the backlog had not drained 56 s after the burst, under the overdue gap. On about the same cores 0.7.0 passed, since it skipped | Alone on five cores, it drained in 30 s, and the last 25 violations had their reports |
| `fleet-long-window` | No result, and then 99% and 90% of the worst rule's triggers under gaps. In the last of these, new gaps came until the load ended, and were checked late | 7 of 72,032 unchecked, just as on 0.7.0 |
| `cellar-6` | No leader 240 s after the upgrade. Two monitors still waited for room for a copy of the database | It served after 43 s. This run had a probe of the disks added |
| `K17` | Three runs had no result, and one had 32 gaps, of which 28 were overdue ones | No gap |
| `history-9`, `oracle-1-adrift` | Two runs each had no result | Passed |
| `ordeal-2` | No story came. The script asks afresh each time, so it never gets one that takes over 2 s | Passed |

**The cause in `cellar-6` was not found.** `LedgerClaim` counts its 30 s anew if the ledger wants nothing for 10 s between two tries, and starved monitors may take that long to regroup. That is only read from the code.
In the run that passed, `status` advised `monitors recover --without` the one monitor that had the upgraded data, for a moment between two tries. Two archives were emptied though 88 MB were lacking, as [in its first fix](../bugs/upgrades/cellar-6-archive-blocks-an-upgrade.md).

## Those with no verdict

None of these has run on cores of its own, so crowding is only the likely cause.

| Find | What it showed |
|---|---|
| `pause-is-one-row` | It failed twice, with 4 and 6 rows where it allows 2. Checking was over 8 s behind in both runs, and in the second the monitors counted as down twice |
| `shift-3` | Twice, with ten monitors, the five new ones did not have the votes after 120 s |
| `K11` | The backlog had hardly begun to drain, and `verify` gave no verdict. It wants six free cores |

## Not run at all

| Folder | Finds |
|---|---|
| `clients/` | admitted-28, api-4, api-9, census-1b, clients-2, clients-5, clients-6b, clients-8, clients-9, clients-10, connectors-17, edge-5, edge-7, hush-4, late-1, seen-6, store-2, store-4, tell-1, tell-2, tell-6, tell-7, tell-7b, busy-sends-have-no-line, gate-names-no-test, overdue-gap-waits-for-the-ledger |
| `clocks/` | admitted-30, core-1, gale-2, K16, K16c, K16d, ops-5, record-1, record-3, skew-1, skew-1b, skew-1c, skew-2, skew-3, skew-3b, skew-4, skew-4-reboot, skew-4-reset, skew-4-suspend, skew-6, skew-6-both, skew-6-fast, skew-6-fast-witness, skew-7, neap-3, skew-8, thaw-1, slow-uplink-loses-records, thaw-2, thaw-3, tide-1, tide-1-lasting, tide-2, tide-2-gap, tide-2-shared, tide-3, tide-4 |
| `ledger/` | admitted-27, anew-3, clients-3, history-1a, history-1b, history-1c, history-2, history-3, history-4, history-5, history-7, history-8, kept-1, load-2, load-2s, load-4, operator-6, operator-8, ops-6, ops-6b, quorum-1, quorum-3, quorum-4, review-1, shift-2, shift-4, shift-6, shift-7, tell-9, turn-1, upkeep-3, upkeep-10, upkeep-11 |
| `losses/` | census-5, container-2, container-never-joins, core-4a, fleet-growth, fleet-paused, fleet-slow-link, fleet-successor, fleet-witness, jolt-1, killed-stash, left-too-high, strain-4, tally-2, verdicts-10a |
| `operations/` | cellar-1, cellar-1b, cellar-1c, cellar-2, cellar-3, cellar-4, cellar-5, cellar-5b, census-2, census-3, census-3b, libs-1, libs-2, libs-3, libs-4, libs-5, libs-6, libs-7, libs-8, libs-9, libs-10, libs-11, libs-12, machine-holds-up-the-start, ops-2, upkeep-5, upkeep-7, vault-3 |
| `overload/` | blame-1, blame-2, guest-1, K4, K12, kept-7-silent, noted-49, noted-50, press-2, press-3, press-4, press-5, review-3, review-4, runaway-key, runaway-leap, runaway-reading, runaway-stall, runaway-story, spill-1, full-log, stress-1, stress-2, stress-3, stress-4, turn-2 |
| `recovery/` | admin-10, admin-13, admin-15, admitted-33-silence, all-rolled-back, attic-6, chore-2, chore-4, feed-behind, keep-1, keep-2, keep-5, kept-2a, kept-2b, noted-1, noted-1-load, noted-1-ended, noted-4, noted-20, noted-23, old-agents, old-node-through-upgrade, operator-2a, operator-2b, operator-3, operator-4, operator-5b, operator-10, operator-12, operator-13, ops-1, ops-3, tools-1a, tools-1b, tools-3, unmounted-volume, upkeep-1, vault-1 |
| Services and calls | services-faults, services-linked-grpc, services-linked-http, services-linked-jdk-http, services-load, services-new-topic, services-no-acks, services-notifying, services-overlapping, services-own-queue, services-replay, services-stream, services-third-party, services-traced, services-two-brokers, services-two-readers |
