# Wrong answers in the divided engine

## The problem

Several faults had been noted and left, and the property test still failed about one case in 50,000. Three of its failures were
labelled as lateness or a short chain. Each turned out to be a silent miss or a possible false report that the case had happened to survive.

| Seed | It said | It was |
|---|---|---|
| 43052597 | A gap 18 ms late | A skipped piece held records of the next slice, and its node then fell silent, so no later piece said how far they reached. Only late checking stated their gap. The sealer now adds the node's newest piece |
| 600517798 | A chain without its forbidden event | A walk back over an entity's steps joined a start to the last stop that was seen, across lost incarnations. An event beyond the window was taken to be in it |
| 600350291 | A chain without step 3 | After a restore, a key with news was visited before the sweep that wakes all watchers. If it then waited, that slice's steps were never counted |

So a failure's label says little of its weight.

## Counts through a takeover

Counts are sent with `checkedThrough`, and a replay drops those that the ledger has. They were filed under the frontier at which they were made, and a
replay's frontiers differ. A checkpoint also had the triggers' states without the counts that were still to be sent.

| Option | Verdict |
|---|---|
| The ledger keeps totals for each partition, and an owner replaces them | Exact by construction. But every entry would carry 60 totals for each rule, and a lost checkpoint would reset them |
| **File each count under the time at which the run settled it, and put unsent counts in the checkpoint** | Chosen |

The property test then demanded exact counts of triggers after a hand-over, and 4,000 cases passed. A trigger that the first owner left unchecked
and its successor decides can still be counted under both.

That test stores findings at once, and a real write takes time. The first owner's last write can land after its successor has read the ledger, and both then count
that stretch. The successor now follows the ledger until it has passed it, and the ledger ignores the numbers of a write that moves none of its partitions.
Two writes that are in flight together can still overlap, by half a second of the moved keys. Closing that needs counts for each partition in every entry, as above.

## A report's growth

Copies of one report come from replays and late passes, and each names the matches that it knows.

| Rule | Result |
|---|---|
| Take them all | Up to eight unordered matches in one report |
| Count the gained ones in the ledger | A copy's earlier matches used up the three places, and the late one, which is usually the other half of the race, was left out: 7 in 130,000 cases |
| **Gain only matches from after the verdict, until there are three** | Chosen. It needs no count |

## A loss that reaches back from a skipped slice

A node's first batch says how long it ran before it reached a monitor. If that batch is put aside, nobody reads this. Reading the headers of skipped slices
would be exact, but needs a new request that survives a takeover. Instead, a node that joined around a skip gets a gap for itself alone,
back to the end of the last node of its name, or to the rule's installation. That is wide in time, and rare.

## A thread's old waits

All that a thread ever waited for causes its later sends, so a main thread's start-up filled every chain with 1,000 events. A chain now keeps the thread's last
wait, and earlier ones only from 10 s before the trigger. Verdicts still follow them all. A thread that asks and waits in a fast loop still gives long chains.
