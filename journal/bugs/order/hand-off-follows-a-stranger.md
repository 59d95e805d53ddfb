# An entity's hand-off could follow an unrelated entity's stop (hand-off-follows-a-stranger)

**Found by** a tester, once, in a chain of Braid's during a graceful leave. It changed no verdict there.

**How it showed.** A path went from one entity's stop through its region, the coordinator and a `RebalanceWorker` to the stop of an entity in another shard. That orders their next incarnations through relays, and could hide a race.

**Cause.** A relay's answer follows the message in hand. A worker sends `HandOff` for the last answer or death notice that it waits for, whosever that is. The region put its own request to shut down in that past's place only if the message had none.

**Fix.** It always does.

**Test.** `AnswersIT.norDoesAHandOffFollowWhateverHasReleasedIt`, which failed without the fix. An actor sends the `HandOff` there. The tester's chain was not reproduced on a cluster.

**Cost.** None.
