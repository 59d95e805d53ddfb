# guest-7: what a classic actor sends for `SaveSnapshotSuccess` or `DeleteMessagesSuccess` is caused by its latest command, and not by the one that asked

**Found by** the test of clusters, stashes and collections on Akka and Pekko.

**How it showed.** Another command came while a snapshot was being saved. The reply was reported as not caused by the request, with no assumption, and counted as caused by the other command. The contract gives such a send to the step that the actor has reached, but also says that an answer is caused by its request, and that nothing passes through an actor's state.

**Cause,** from reading: the store is `FrameworkRole.SILENT`, so `Activation.enterForMessage` takes the latest step as the cause.

It is open, and no fix has been tried. `lab/finds/run guest-7` shows it.
