# A limiter starts a stranger's job from a future's callback (limiter-starts-a-strangers-job)

**Found by** trying a lead on Spotify's `ConcurrencyReducer`. **It is open.**

**How it shows.** A job waits in the limiter's queue, and the callback of the job before starts it. It then has that job's past, and not its own giver's. Nine of ten correct flows were reported under `must be preceded by`, and nine under `must not be caused by`.
It breaks [the assumption](../../../docs/promises.md#assumptions) about an unlisted library's queues. [A limiter that hands its jobs to a pool](../../decisions/whose-code-it-is.md) gives gaps instead.

These were worked out against the library's flow of control, and none was built.

| Option | Why not |
|---|---|
| An unknown past for whatever an unlisted library's callback calls | Every adapter and retry is such a callback, and their verdicts are right today |
| Note each task that unlisted code puts in a queue, and run it with an unknown past in another turn | It mends what the job sends. But the limiter then sets its next callback up in the earlier job's frame, so each result would still be caused by all earlier jobs. It would also weave every use of a queue in the application |
| Let the rest of that frame go on with an unknown past | The frame's end completes the earlier job's future, which would lose its own past |

**Test.** The find, which is marked open.
