# A persistent actor started twice

The examination of verdicts under faults found verdicts-5 and verdicts-6. With no fault, a step window forgot a classic persistent actor's earlier incarnation, and said
"held" for 20 violations of 20. And `when Truck(k) starts` counted 40 triggers for 20 actors, and reported each.

**Cause.** The agent learnt the persistence id at the end of `aroundPreStart`. By then the actor had asked for leave to recover, so its start was recorded, and it got a second one
under its lasting identity. Rules matched that one too. `Steps.upTo` crossed a hand-off only at a start with no record before it, which the second start has.

**Fix.** The hook is now on that request, so a classic actor has one start unless its constructor sends. The method is private, and `javap` shows that Pekko 1.0.3, 1.1.5 and 1.7.0 and Akka 2.6.21
do not inline it. It also runs after a restart. Where there still is a second start, no pattern matches it, and steps are counted across it.

**Tests.** The last two of `IncarnationsTest`, and `JournalIT`.

**Left.** What an actor does before it knows its persistence id, its first start included, is not put after its earlier incarnation. It has recovered nothing by then.
