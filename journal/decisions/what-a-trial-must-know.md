# What a trial must know besides the records

## The problem

A trial runs the cluster's own judge, yet six finds had it decide what it had not seen. In each, the cluster knew something that is in no record, and the trial had not been told.
Its engine was fed by optional setters, and one that was left out meant that all was well.

| The cluster knew | The trial had |
|---|---|
| A peer with no agent, whose last neighbour has exited | Nothing |
| Every outage, as a stored gap | The last four |
| The races beside an outage, which the leader flags | The outage's own time |
| A refused agent, as a gap | Nothing |
| Which classes no JVM has had | That only for kinds that are not declared |
| The catalog as it grows | A copy from the trial's start |

## Options

| Option | Verdict |
|---|---|
| Copy the ledger's stored gaps into the trial | No. A gap exists only while a rule is on, and the advice is to install only a `show`. It would also need a scan of all gaps |
| Make a refused agent a stand-in node | No. A node that never sent a batch is related to all others, so each rule's violations would be suspects for as long as one old job keeps calling, and checking would wait 8 s for it. A refused JVM that is a peer has that loss already |
| **Keep the times in the ledger's head, whatever the rules** | Chosen: `UnheardJvms`, beside the outages |
| Keep 1,000 outages | No. The head is written with each entry, and the 1,001st is forgotten again |
| **Join the two nearest old outages, past 32** | Chosen. Nothing is forgotten, and a trial of old time may get a gap that is too wide |
| Only refit a live trial with the catalog at its end | It is done too, for the last moments of any trial. Alone, it would tell of a refusal after a day |

`Engine.follow` takes the cluster's whole `Situation`, and `Testimony` is what grows while a trial runs.
A cluster learns of an unheard JVM after its verdicts, so its leader states gaps over them. A trial knows beforehand, so its engine counts those triggers as unchecked.

## What it costs

A live trial refuses `any sends Pay` if the installed rules name only `Dock sends Pay`, and says what to install. The ledger's format 14 gains the times, and a command for a refusal.
