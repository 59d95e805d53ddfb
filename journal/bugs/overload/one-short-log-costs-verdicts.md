# One monitor's short log cost verdicts and chains (one-short-log-costs-verdicts)

**Found** by a tester of 0.8.0. It takes one monitor with a short log, and a backlog.

**How it showed.** With `--log-size 16m` on one of five monitors, about 5% of the violations stayed under gaps for good, and up to a quarter of the reports had an incomplete chain. Two other logs had every record.

**The cause.** Only the asking for cells knew that a slice has three holders.

- A slice told the key owners for how long its *linker* would keep it, and each partition took the shortest of these for the reach of all searches.
- A question went to the linker alone. If that had dropped the slice, its answer said that the records were lost.

**The fix.** A slice now tells the third shortest reach of the live monitors, since its three holders include one with at least that. Heartbeats had the figure already.
A reply about a dropped slice is preceded by the start of that log. The asker then puts the question to a holder that has the slice, and takes the first reply only if none has.

**What it costs.** The other holder must link the slice once more. No format changes.

**Tests.** `ShortLogTest` used to allow a tenth of the violations to go unreported beside two short logs. It now demands all, with whole chains. That alone still passed without the fix, since simulated archives are never behind. So a second case has no archive, and more traffic. `lab/finds/run one-short-log-costs-verdicts` has real monitors.
