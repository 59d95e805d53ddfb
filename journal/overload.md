# What to give up under overload

## The problem

A 10x burst on monitors that are too small must cost checking, never traffic, and each violation still needs a report or
a gap within 10 s.

## Skip time, shed keys only when it can help

The plan was to shed ranges of keys, so that the rest are checked whole. But every monitor reads every record into its
step log, whatever its keys. If reading alone is too slow, shedding every key checks nothing and is still late. So a
monitor sheds only while it keeps 70% of the stream's pace, and at most half its keys. Otherwise it skips to an epoch
boundary, which all nodes share, and its peers skip to the same one. The thresholds are reasoned, not tuned: shedding
alone was not measured against skipping alone.

Five monitors on six cores of a shared machine, 150,000 messages a second rising to 1.5 million for 30 s, 20 rules:

| Machine's load average | Read during the burst | Reported | Under a gap | Missed or false | Late |
|---|---|---|---|---|---|
| About 50 | About 420,000 a second | 446 | 1,056 | 0 | 0; slowest 7.9 s |
| About 150, so a third of a core each | Under 50,000 a second | 51 | 1,609 | 0 | 983, up to 27 s |

The second run is of a later commit, and was not repeated on a quiet machine. In it the monitors kept missing each
other's heartbeats. Each break restarts the measuring of pace, so skips came tens of seconds late. That is still open.

A skip is dear: it leaves every open match unchecked, and look-backs for as long as they reach over it. In the first
run 80% of all triggers were unchecked, and gaps for old keys went on to the end.

## A gap that needs no engine

At first only the engine issued gaps. The audit showed the flaw: the engine is the part that is too busy, and flagging
the open matches after a skip took it 13 to 18 s. Now the leader's network thread opens a gap when `checkedThrough` is 9 s
old, from the rules' windows alone. It is coarse. For a rule with no time window it reaches back to the rule's
installation, and it stays even if everything is then checked late. Its first version also fired from the stale view
of a leader that had been paused, in 9 of 1,500 simulation seeds, so it now needs the ledger's own time to show the stall.

## One rule must not sink the others

Pending findings were first limited by their number. A retry loop with 1,000-event chains then ran monitors out of
memory. Limiting them by size only turned that into lag, and a skip for all rules. So each rule has an allowance, and
reports beyond it become a gap of that rule. The first allowance, 5,000 chain events a second, let 1,600 short reports a
second through, and clients saw every report a minute late. It is now 40 reports a second on each monitor. Suspects
shared that allowance and used it up with no flood at all, so they have their own.

The allowance is applied after the chain is built, so it spares the ledger and the clients but not the engine.
