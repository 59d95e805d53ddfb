# Restoring the tests that asked for less

**The problem.** A reading of 0.8.0 found tests that had been changed after they failed, and checkers with holes. Each had a reason, and others had read most of the changes. But nobody had run one against a fault that it should catch.

**The decision.** Each is restored, or replaced by one that fails on a planted fault which the weak form passes. Where the old case has no fix, it comes back as expected to fail. The last column has the weak form's result and the new one's.

## Checkers

| Test | What passed | Now | Planted |
|---|---|---|---|
| `verify`, open gaps | A late report whose trigger had once been under an open gap, even if that closed without it. Its own test demanded that | A reader must have had word with no break | A gap that closes at 1 s or 11 s, and a report at 12 s: passes, fails |
| `verify`, notices | A notice with more time or rules than its gap | It counts only if its gap has all of it | Two such notices: counted, not counted |
| `verify`, reads | A chain that stops at any read, in a case with exits | The property test names the writes that its records link. Real runs never had this excuse, since no real log marks an exit | No chain passes a read: 0 and 6 of 60 cases fail |
| The property test's clocks | No node stamped too early | `EARLY_STAMPS` | A search trusts news beside a loss: 8 of 2,100 fail. **A window of steps does: none of 2,500.** Only `StaleNewsTest` catches that |
| Braid and Loom | One notice excused all keys, and an overdue gap that was once shown open excused the rest of the run | As in `verify`. Loom's second copy is gone | Three spoiled records: all pass, all fail |
| The audit's `one_feed` | Any gap at the reader's position, and a notice in a gap's own turn | Only a notice or the overdue gap may come out of turn | Two spoiled records: pass, fail |
| The audit's notices | One counted for keys that its gap gained later | It has those of the next version | One: passes, fails |
| Mill's `record.py` | The last read of the feed still took the overdue gap for a changed position, and nothing held a notice to its gap | Each gap that comes out of turn must come in its turn | None |

## Tests

| Test | What passed | Now | Planted |
|---|---|---|---|
| T1, noted-7 and K5e | They declare the JVM with no agent | noted-7-undeclared, K5e-undeclared | Each has 20 false reports and 20 misses |
| T2, `WronglyGoneTest` | A false report that names its assumption | gale-1-false-report | It fails |
| T3, five finds | They use the new option or command | noted-5-no-spool, noted-6-no-spool, admitted-23-unknown, upkeep-7-by-hand, noted-36-contained | All fail |
| T4, `PingsTest` | We took its deleted case for a freeze of 0.6 s. It is one of 0.4 s, and lives on as a row of another test | freeze-behind-a-slow-link has 0.6 s | It fails |
| The assumptions with no test | | Also brief-freeze and misspelt-as-another-class | Both fail |
| T5, the stand-in for the overdue gap | All lateness beside late nodes, and waits that add up in strict mode | Neither. Four seeds are open again: seed-100000008863, seed-140030007698, seed-150010075194 and K13-2001800835 | Nodes are awaited for 12 s: 0 and 7 of 30 fail |
| T6, a removed node's batches | No suspect from any that came after the removal | One is owed from each batch that was taken. A gone node's do not count, since a monitor refuses them, which also mends seed-770450 | They are ignored: 0 and 3 of 500 lack a suspect. The weak form ran on two of those three |
| T6, a gap over a decided trigger | It was excused in strict mode too | seed-190000000213 is open | It fails |
| T9, `lab/check upgrade` | | It had been restored, and is as before f036c83ee | None |
| T10, old checkpoints and agents | The checkpoints had been restored. But old-agents demanded that 0.8.0's agent be refused too | That agent must give every report. `DeadNodeSearchTest` stays, since the spools of 0.7.0 are not read | None |
| T12, refused findings | Another test had a refusal all along, but checked the gaps that followed with `allMatch`, which an empty list passes | It demands the refusal, a gap from the new engine, and recovery | The refused engine goes on: passes, fails |
| T13, `BothPaths` | Any end of a silence, and any difference on a slow network | The ends agree within twice the clocks' error. On a slow network all agrees, unless both the numbers of messages and the gaps differ | One path's silence ends a minute later: 0 and 19 of 20 fail |
| T14, a race's suspect | It could omit any value but the trigger's | Only one that another possible `when` event has otherwise. Nine matches stay, [as the contract needs](../bugs/tests/checks-that-allow-more-than-their-reason.md) | `RaceSuspectsTest`: passes, fails |
| T15, the agent's `App` | An agent that gives up a healthy monitor | The notices are hidden only as often as the test's monitor was silent for 1.1 s | The agent gives it up once: the new form fails |
| T17, `Churn` | A gap over time that had read as healthy | It is checked again. Seeds 0 to 5 pass, and gone-and-unread is still open | Each gap begins 40 s earlier: the new form fails |
| T17, Mill | A sequence that never heals | `hseq` has a history, and must heal. `seq` may have begun in a loss, so it is exempt, but only after one | None |
| T21, oracle-1-adrift | A distance that is 5 s off, where the old test allowed 0.1 s | 0.1 s, also for the old step of 2 s (oracle-1-small) | None was run |
| T21, noted-56 | Checkpoints that are put off under load | None waits over 3 s at any load | They wait from 50% on: the new form fails |
| T21, heap-sum | | Unchanged. What lies outside the pool is frames-outside-the-pool | Each use gets its whole limit: it fails |
| T22, `bench/surge` | The stop at 6 s can only raise the figure. The loads fell because they follow the build and the day | They are at least shares of 1.4 million | None |

## Finds that only their authors had read

| Finds | Verdict |
|---|---|
| admin-8, hush-1, hush-3, chore-4, keep-3, vault-2 | As strict. They restart the application, whose old agent is refused, and make the same claims of marks and webhooks |
| history-1a to -1c, clients-3, upkeep-5 | As strict for certificates. With no basis the change would be refused, and they would pass for nothing. A bearer token could go without one, and so could still meet that bug. It now needs one too |
| libs-5, jolt-4 | As strict, and stricter |

## Wrong guesses

- For T12 we put a silence among the held findings, to have the ledger refuse monitors that keep their partitions. It refused none: the time that a gap is held against cannot pass a partition whose findings are held.
- With no stand-in beside late nodes, seed 8000000072 was 0.3 s late. The test's monitors slept for 2 s past the end of a wait of 8.4 s, so they now take a turn there. With lost batches too, waits do add up (seed 8000004380, 10.13 s), and the stand-in stays outside strict mode.
- Two replacements asked for less than the originals, as a second person's planted faults showed. T6 first kept a gone node's batches from the engines, though a real one can get them. T13 first let any gap excuse any difference on a slow network. Both are mended.
- Early stamps alone caught neither mutant in 500 cases, since a random actor soon hears from another node. It took rules that a denied order breaks.

## Runs

Mill, seed 1, with 60 s of faults and two flows a second on four shared cores: 22,825 reports and 4,873 violations after the healing, with no broken promise.

Weir and Yard ran once each, with seed 1 and under a minute of faults, and both failed at first.

| Breach | Whose fault | Mend |
|---|---|---|
| Weir: two false reports, and a violation that `checkedThrough` passed | The checker's. An entity starts after the message that starts it, and Weir lacked that order if the message was then stashed | It has that order, and the same record passes |
| Weir: 155 lost gaps, and 40 that webhooks lacked | The checker's. They were for classes that had since come, and so were withdrawn | Such a gap may go, if it has closed with nothing left |
| Weir: a story's verdict of `hseq` | Ours. Weir shares Mill's rules, and knew a sequence by its name | It knows both |
| Both: one answer 409 | The clients'. Each was from a monitor that had just stood still, whose basis was old | They repeat the change |
| Yard: 77 false verdicts in stories | The product's: [a removed rule's race](../bugs/clients/removed-race-names-both-events.md) | Fixed |

A first run of Yard, at three times its load and beside a build, was stopped after 11 minutes with no verdict.

Braid passed at one flow a second, with 6,899 reports. At its usual load and on four shared cores it gave no verdict: its reader never reached the feed's end again, so all that it had not read counted as missed.
That run also had one false link and two second ids. Braid places a start or a stop by its time, and those entities had two within 0.6 ms. For the link, the report has the right start. That is not mended.

Of 7,000 new property cases from ten ranges, one fails, and does so with the weak checks too: seed 11160001000305, which looks like 11160700000414.
