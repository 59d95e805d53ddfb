# What a store's plugin told the application did not follow the writer (plugin-loses-the-writer)

**Found by** reading the journal's short route, and then by a run.

**How it showed.** A journal or snapshot store tells an actor of each write, as a commit hook does. The writer had sent the Ack first, and all 120 such flows were reported, with no gap.
The suspicion was only of callbacks. A direct send, a task and a message to a helper were as wrong.

**Cause.** A store is silent transport: nothing that it makes has a past, since "it reaches no application actor". That holds for the framework's replies, but a plugin's code can send anything.

**Fix.** The store's send of an application's message is a relay's answer to the request in hand. A task, or a callback that is not the framework's, takes the request's own stamp as its set-up, and so does a promise that the store completes.
None of these needs a record until the plugin sends or waits.

| Option | Why not |
|---|---|
| Give the store the role of any other relay | Each callback of each write would open a strand |
| Record it as a service | It would order all writers, and hide their races |
| An unknown past | The 120 flows that do break the rule would be gaps, and they are rightly reported today |

**Limit.** A plugin that buffers writes in a field, and tells of them at a later request, follows only that later one. Its fields are as unseen as any variable that two strands share.

**Tests.** The nine scenes `pluginFollows` and `pluginCompletesPromise` of `WriteScenes` fail without the fix. They also demand that a send follows no other writer's request.
