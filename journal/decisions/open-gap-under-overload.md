# An open gap keeps the ten seconds under overload

## The problem

Two runs of `bench/burst 10` on 32 cores that the monitors did not carry told 984 and 595 violations late, after up to 14.1 and 11.2 s.
The second had a timeline. In the burst's last 10 s a sync took up to 0.9 s, and the ledger was 2.0 to 2.8 s behind.

The leader's gap was due at 7.5 or 8.5 s, and reached 0.5 s further. So it had to be stored again twice a second, through a ledger that takes one batch from a monitor at a time.
A write of D seconds made `checkedThrough` up to 2 D older. Two more faults were found by reading:

- With no skip in the last 20 s, the leader stopped flagging once the ledger was 3 s behind. After 5 s it took that for an outage, and gave checking 8.5 s anew.
- A ledger that stands still leaves the workers idle, so they no longer looked overloaded.

Five monitors on four cores at 2.2 million messages a second gave the same share under a gap, 80%, but no late answer. That disk kept up.
`OverloadTest` shows the fault in the simulation, by stopping the ledger.

## Options

Only the last two were built.

| Option | Against it |
|---|---|
| A second queue for the leader's writes | The entry still waits for three syncs, and for any election |
| Flag sooner | Whatever the lead, a longer stall exists. [At 7 s](../bugs/gaps/K11-slack-of-the-leaders-gap.md) too little of a burst was left under no gap |
| One open gap for the whole overload | It needs no further write. But until it closes a reader cannot see what was checked: all three simulated bursts showed 0% |
| **An open gap that a later one replaces whenever 3 s more are checked** | About 100 stored parts in a minute of overload, all of one incident |

## The design

An open gap covers everything that follows, so only its opening must be in time. The ledger closes it, and not the leader, so it does not matter who leads by then.
It ends where the last late answer did, and with none at its own start. Opening early therefore costs an incident, and no unchecked trigger.

That lets it open at 5 s where a skip is coming anyway, and lets the gap that stays wait for 8.5 s again.
Of 25 simulated bursts, none now has under 15% of its middle free of gaps. About one in six had. That share is now taken once the gaps have closed. Taken at the burst's end, with the last part still open, 3 of the 25 fall short.

Readers' `checkedThrough` follows 4.5 s behind the ledger's time meanwhile. The engines go by the time without it, since they drop gaps for what has been told, and this gap will narrow.
The alert on lag had to come down from 5 s to 4 for that.

## What went wrong

The first version opened it after a node's death: 5 s of waiting, and then 2 s of catching up. Saturation must now have lasted 3 s.

## What is left

The opening is a write. If the ledger stops, or has no leader, for longer than the time that is left then, answers are late. That is 5 s in a steep overload or after a skip,
2.5 to 4 s in a slight one, and 1.5 s with no sign of overload. [Disks that all stall](../bugs/ledger/load-2-leader-waits-for-a-read.md) are such a case.

## restart-1: gaps that never said they were checked

The leader told the key owners of its gaps once, in a message, and they kept them in memory. A skip's gaps were in the next checkpoint, which overload puts off for 20 s. A kill lost both.

Each checkpoint now holds a place in the feed. After a takeover or a gap of the leader's, and once checking has caught up, a key owner reads the gaps from there and marks those that it has checked.
Of the triggers from before its checkpoint it knows only how many are unchecked in all. So it marks their gaps only if the rule has none in that partition.
Keeping the gaps in the ledger's head was the other option. That is written with every entry, and would have covered only the leader's.
