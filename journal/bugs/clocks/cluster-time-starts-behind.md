# Cluster time began tens of milliseconds behind the wall clock (oracle-1)

## The problem

In two runs under random faults, the cluster's time was 38 and 65 ms behind the machine's clock from the start.
`lab/finds/random/oracle.py` allows 10 ms, and printed 1,084 misses that were none. `verdicts-2` allows 20 ms, and failed 3 of 7 runs on two cores:
in the two that were read, the gap named every key but ended 36 and 68 ms before the last send.

No verdict was wrong, since all records share the cluster's time. But a user who holds a gap or a report against the application's own logs meets the same offset.

## The cause, from the code

`Exchange.keepTime` read the wall clock, chose among the monitors' clocks, and only then read the monotonic clock to which the result is tied.
The choice runs once, in a cold JVM, and links several lambdas and a stream. Whatever that took was missing from the cluster's time for good.

## Options

| Option | Outcome |
|---|---|
| Have each checker measure the offset | It would mend the lab and leave users with the offset. Not built |
| Tie the time to the moment at which the wall clock was read | Chosen: `ClusterClock.startFrom` |

The first guess was that the new gap for outages caused the failures of `verdicts-2`, since those runs had a second gap. That was the gap of an agent that joined late: both come with a slow start.

A pause between the two readings themselves still counts, and so does any later step of the wall clock.

## After a step of the wall clocks (oracle-1-adrift)

Cluster time never follows a step, so the times in reports stayed that far from the application's logs.

| Option | Outcome |
|---|---|
| Slew cluster time towards the wall clocks | Agents allow for 1 part in 10,000, at which an hour takes over a year. Not built |
| Change the times that are stored | They would no longer compare with `checkedThrough` or with each other. Not built |
| Store the distance with each report and gap | Chosen. The leader takes the median of the monitors' wall clocks, so one wrong clock changes nothing |

A report has the distance of its latest change, not of its events' time. Once clocks have been set right, that is the better one. Stories, searches and `status` still use cluster time.

The old test asked `ClusterClock` itself to come back, and gave it no wall clock to come back to. `lab/finds/run oracle-1-adrift` now steps the clocks of real monitors and reads what the command prints.
`WallClocksTest` covers the store.

That find caught the first version, which read `Machine.wallClock`. Once a node runs, that adds the kept offset to cluster time, so the distance fell back to 0 just when there were reports.
