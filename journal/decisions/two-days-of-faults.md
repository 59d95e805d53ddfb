# Checking a team's commands while things fail

**Problem.** The audit read only reports, gaps, rules and `status`. Nobody but their authors had used the record of changes, revocation, trials, the map, suggestions, `size`, scoped sets or the overdue gap's other interfaces while monitors failed.
And its 32 scenarios take about two hours, so they cannot be repeated after each last fix.

## Options

| Option | Verdict |
|---|---|
| A scenario for each command | Ten more runs of three minutes, each with one fault |
| Extend `mill-faults.py` | It has real Pekko, but its oracle is its own, and it gives no share in time for each fault |
| **Two scenarios of many faults, with one team of clients** | Chosen. `verify` has the truth, its `periods` give each fault's share, and the older checks all still run |

A study has no truth of its own here. So a trial is held to the installed rule's reports, which `verify` has judged, and the map to a trial's count of the same time.
The overdue gap comes from disks that stop syncing. That costs no processor time, and is another fault than the dropped packets of its author's test.

The checker's tests plant one fault at a time in a record, and expect exactly one check to fail. On real runs, three of the new checks and one old one failed for true causes.

## What it found

| Found by | Fault | State |
|---|---|---|
| `size-is-right` | On overloaded monitors `size` saw 13,516 messages a second of 20,000, and gave a forecast. Its guard went by `checkedThrough`, which the overdue gap keeps moving | Fixed |
| `checked-through-rises` | A monitor that fell out of touch took back up to 0.5 s of `checkedThrough` | Fixed |
| `losses-stay-in-their-service` | The gap of a JVM that joined while checking was behind named other services' rules | Fixed |
| `restored` | [False reports, by the simulator's fault](../bugs/tests/simulator-passed-undated-stamps.md) | Fixed |
| `restored` | Late checking rewrites a gap for every few key ranges, and each time moves it to the feed's end. Readers of `changes` stayed behind for 30 s. The recorder first saw some gaps 27 s after their triggers, which the watcher had seen within 3 s. The watcher saw one after 13.7 s, and it is not known when that was stored | Open, under noted-52 |
| `unrelated-killed` | It passed before checking waited for late nodes. Now the wait for any silent node puts all rules under the overdue gap. The scenario is left as it was | Open, as K17-unrelated-killed |
| Reading | A search trusted news beside a node with a wrong clock, which gave a false race. `StaleNewsTest` shows it | Fixed |
| Its own runs | [Two faults of the audit](../bugs/tests/audit-and-gaps-under-the-overdue-gap.md) | Fixed |

`lateness-shows-everywhere` first cried wolf. It took a later overdue gap, which reached back over a trigger, for the one that had stood in for its report.

## Access, by hand

An unpacked release ran five monitors with TLS, and `web --oidc` behind Keycloak. Forty kinds of change were refused to a set's admin, by certificate and by sign-in, and to a reader, and none left a trace.
A revocation ended an open stream, and held on an old disk, on an empty one and after a takeover. Only small faults showed, and are fixed: `web` cut a long wait for the feed short, `monitors init` printed escapes, and `size` advised a log that no monitor takes.

## Cores

With the load average over 200 and 40% of the machine withheld by its host, no scenario got as far as its load in seven tries.
On five cores of their own, six cold JVMs at 150,000 messages a second fall 8 s behind before any fault, so the scenarios that allow no gap fail on that alone.
On eight they still give a few gaps in their first seconds. Each of those runs began while the one before was being verified, to save time, and that may have cost them their pass.
