# guest-7: what a classic actor sends for `SaveSnapshotSuccess` or `DeleteMessagesSuccess` is caused by its latest command, and not by the one that asked

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** Another command came while a snapshot was being saved. The reply was reported as not caused by the request, with no assumption, and counted as caused by the other command. The contract gives such a send to the step that the actor has reached, but also says that an answer is caused by its request, and that nothing passes through an actor's state.

**Cause.** the store is `FrameworkRole.SILENT`, so `Activation.enterForMessage` takes the latest step as the cause.

**Fix.** The actor's open requests are kept by what their answers repeat (`StoreRequests`). The answer is caused by the step that asked, and the contract now says so. See [the decision](../../decisions/answers-of-a-store.md).

**The same mistake elsewhere.** A typed actor that heard of a deletion during a later write gave its reaction to that write. `deletedDuringWrite` in `OrderIT` showed that after the first fix.

**Cost.** A small map for each actor with an open request.

**Test.** `saveSnapshot`, `deleteSnapshot`, `deleteSnapshots` and `deleteMessages` in `AnswersIT`. `lab/finds/run guest-7` runs the case that showed it.
