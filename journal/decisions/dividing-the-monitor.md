# Dividing the monitor

## The problem

The divided engine links each slice on one monitor and judges each partition on one. Nothing is done twice, so there is no standby
to step in, and every verdict waits for every worker. The monitor around it had to keep the old promises: any two monitors may fail,
disks included, with no gap and nothing later than 10 s.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who owns what | The ledger lists only the workers. Slices and partitions have fixed orders of the members | An owner for each partition in the ledger: the same information, and more to keep consistent. Local liveness alone, as before: two monitors would judge one partition for as long as a one-way cut lasts |
| When slices move | At once, by each monitor's own view of who is live | Waiting for the ledger costs an election if the leader died. Two owners of a slice only waste work |
| Moving checkpoints | Heartbeats say how much of which chain each monitor has, and whoever needs more pulls it | Pushing needs acknowledgements, a resend, and a second path for new owners and wiped disks. Pulling has one path for all four |
| Where a new owner restores | In memory, from its own part of the chain and what it pulls | Through its disk: a full disk would turn a takeover into a gap |
| Confirming a batch | In bulk, with the 100 ms tick | At once: a wake-up for each batch, though the agent is acknowledged only three times a second |
| Reading the store at a restart | Newest first, and open after four segments | All first, as before: up to 8 GB of checksums before the first verdict |
| Where an agent goes on | Marks that only move forward, passed on by every heartbeat | Each monitor's own log no longer has every batch |

These were weighed by reasoning, and only the chosen side was built.

## A slow monitor is worse than a dead one

With standbys, a slow monitor was simply overtaken. Now it holds up every key, and answers its heartbeats all the while. So each
monitor reports how busy it is, and the leader takes out one that is saturated while the median is not.

- The first version still sent questions to the monitor that had linked a slice, even after it was taken out: 5 of 160 seeds had gaps.
  A monitor that is not a worker now counts as dead for the engine.
- On real processes under overload, the rule took out two of five healthy monitors again and again. Loads there read 98, 9, 10 and 97%
  within one second, and late checking is busy without holding anybody up. It now acts only while checking is late, and under overload
  only after 5 s of the same picture.

## What the simulation found in the engine

The engine's own tests answer questions at once. The simulation delays and loses them, and showed these in its first half hour.

| Seen | Our first guess | Cause |
|---|---|---|
| Gaps for a flood at 14 violations a second | The limit was too low | Partitions shared one budget, each at its own time. One that was replaying paid for what the others had spent later |
| `checkedThrough` 6 s late in health, with 2% of messages lost | | Each lost message cost a 1 s retry, and a key needs several rounds. The slice that a pass stands at, and questions while few are open, are now repeated after 300 ms |
| `checkedThrough` stuck for 20 s while every frontier was current | Slow hops need many rounds, so we gave waiting keys a deadline | The deadline is right, and stays, but it only hid the cause: the clocks' error grew a little with each slice, which moved the key's window, so its search began again in every round. A waiting key now keeps the errors of its moment |
| A skip just after each restart | | Lateness was counted from before the outage |
| Gaps for paths "older than what is kept", 15 s after a restart | A replay outran a waiting key, which then missed its excerpt. We bounded that too, and the failures stayed | Slices were kept back from `checkedThrough`, but a replay searches back from its checkpoint. And a backlog left memory on all three holders before the next write, which a question then reported as partial instead of fetching |
| A hole in a node that had just exited | | The other monitors' "nothing here" was from before its last batches came |

## A small heap

At 256 MB, under a burst that they could not carry, all five monitors ran out of heap. Every queue in the monitor was bounded, and
together they held under 15 MB. A dump showed 49 MB of pieces that one turn's questions had decoded, since the cache was trimmed only
between turns, and about 50 MB in slices that several threads were linking at once. Both are now bounded in bytes, and the same run passes.
The keys that wait for answers are bounded by number and by the search budget, and not by bytes.

## Narrow links

On five 2-core machines whose links carried about 100 MB a second, the first version collapsed: 547,000 relays dropped and 115,000 pieces
served, with the key owners idle. Three timeouts, each right for a lost message, acted on pieces that were only queued: the relay sent them
to a fourth holder, the slice's owner fetched them, and each copy lengthened the queue. The simulation loses messages but has no bandwidth,
so it could not show this.

A copy now counts as lost only if a later one on its link is confirmed, or the link has stopped with nothing queued. Nothing unconfirmed is
fetched, a link that is backed up carries no fetch or backup, and the engine's messages pass queued pieces. One run each on a throttled loopback did
not reproduce the collapse on either version. There fetches fell from 2,471 to 1,048, and the unchecked share rose from 31% to 42%, on crowded cores.

[Catching up after a failure](catching-up.md) has what this left open: takeovers under load, late checking across moves, and lost disks.
