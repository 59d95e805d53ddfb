# Faults that were noted, and have no test

A reading of this journal and the manual at release 0.6.0 gave 159 rows. Wrong answers, lost records and crashes came first, and have entries of their own.
These are the rest. Nobody has tried to fix those that are open, so none is known to be hard.

| Rows | State |
|---|---|
| noted-15, noted-18, noted-46 | No bugs. The first two are true by the contract, and the third is the price of another promise |
| noted-34 | Fixed. It was a stale sentence |
| noted-75 | Fixed. The known issues now have all open rows |
| noted-25 | A story now shows each report with its element's values |
| noted-17 | `gate` now names a forbidden class that does not exist. What remains is connectors-17b |
| noted-24 | It only suspected further wrong answers. [The audit](../../docs/audit.md#random-cases) has the random cases that have run since |
| noted-55, noted-57, noted-59, noted-73, noted-74 | Open. They need a faster system, and [Performance](../../docs/performance.md) has their figures |
| noted-60, noted-63 to noted-66, noted-68, noted-70, noted-71 | Open. Each is a gap where the monitors lack the evidence, and the manual describes it in its place |
| noted-48 | No bug. With two cores for each JVM, [the cluster stayed up](proof-runs.md#a-hundred-pekko-jvms-at-debb4629) with the agent and without |
| noted-52, noted-61, noted-62, noted-67, noted-69, noted-72, and what remains of K10, stress-1, core-3, record-4, public-7, load-4, K20 and apps-7 | Open, and [listed](../../docs/known-issues.md). They were not run again, so later fixes may have changed them |

## The tests that they have now

Each of these was then run, fails for the reason that its row gives, and has a case without the trigger that passes. No fix was tried.

| Id | Test | It gave |
|---|---|---|
| noted-61 | `NeedlessGapsTest` | 451 reports of 3,000, and the rest under a gap |
| noted-67 | The same | One unchecked trigger |
| stress-1 | The same | An unchecked trigger, and only with no archive. With one, the hand-off is read from there |
| record-4 | The same | An incomplete chain, 20 s after the node's return |
| noted-72 | The same | `node-2` for `west` |
| core-3 | `NodeGapsTest` | A gap of a day for a JVM that ran unheard for 13 s |
| public-7 | The find method-needs-a-permission | 10 of 10 under a gap, and only for a method that the option `methods` allows |

noted-62 is the frozen node of fleet-paused, and K10 is the restart of K14. In the audit's `all-killed`, all 429 violations were reported.
