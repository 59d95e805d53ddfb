# The last checks of 0.8.0

All ran on one virtual machine of 32 cores, whose host withheld up to 45% of them. [The promises under faults](two-days-of-faults.md), [the application's finds](every-find-application.md) and [the monitors' finds](every-find-monitors.md) have their own entries.
The product last changed at 0fd73d9f2, and `rules suggest` alone at 1e3c0731c.

## Half an hour of the reference load

`bench/soak --seed 4401 --memory 4g --log-size 2g --archive-size 2g` at 6dd754515 **failed, by our own mistake.** We began it on ten shared cores, where it needs 16, and gave it 14 after three minutes.
The simulator fell 72 s behind, and so truly broke the deadlines of healthy flows. The monitors fell 40 s behind, and had caught up after six minutes. There was no time to begin again.

From then on it shows what it was run for. It checked 2.7 billion messages in all.

| All five monitors, read once a minute | Minute 9 | Minute 20 | Minute 30 |
|---|---|---|---|
| Resident memory without files, MB | 28,251 | 28,287 | 28,339 |
| Heap that is accounted for, MB | 5,874 | 5,902 | 5,855 |
| Open matches, MB | 416 | 417 | 527 |

The open matches stayed near 417 MB, but for five readings of 448 to 565. The lag was under 0.8 s in each reading. One row of gaps came in minute 11, and we did not look at its cause.
The last five sixths checked 426,000 to 480,000 messages a core-second.

## Upgrades under load

Both ran at 0fd73d9f2's product, from a built b2315e4f, and passed. Nothing was false or missed.

| Violations; with a report; with a suspect | Across the upgrade | The next load | The one after |
|---|---|---|---|
| `lab/check upgrade` | 1,694; 812; 22 | 1,104; 1,063; 39 | 1,093; 1,092; 1 |
| `lab/check pekko-upgrade` | 282; 159; 0 | 195; 189; 6 | 373; 373; 0 |

The rest lie under gaps. Across the outage 406 and 70 answers came after 10 s, which the checks allow there.

## Two cores

| Commit | `mvn verify` in a fresh clone |
|---|---|
| ccd5a1958 | Passed in 86 minutes, with about a third of the cores withheld for the first 40 |
| 96efc41c6 | Stopped in the agent's module. One test's own monitor answered slowly, and the agent said so. [The tests now allow that](../bugs/tests/checks-that-allow-more-than-their-reason.md) |

It was not run on the last commit. The README's other commands passed in a fresh clone of ee4ee1f3b, and the tutorial in one of e18d43ea8.
