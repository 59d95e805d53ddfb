# Witnesses past the read of an old future

## The problem

The lab's Pekko application asked about half a question for each trigger, on correct flows. On 100 machines that was 20,000 questions a second, and five monitors checked only 73,000 messages a core-second.

We printed the row of each key that asked. Its cells had parents such as record 32 of node 3, from the JVM's start. The application keeps its `ClusterSharding` in a future, and joins that for each send.
Such a read has two causes: the completion, and what came before it in the step. A walk took only the first, and so never met the key's events.

## The options

| Option | Verdict |
|---|---|
| Change the application | Real ones keep services in futures too |
| Walk both ways | A cell has one parent, and an unfinished walk one record |
| Always stay in the step | The result of a request is often the way to the key |
| **Stay in the step if the completion is too old for any slice to be asked about it** | Chosen. That way had no hope before |

## Numbers

Three JVMs sent 6,000 messages a second for 25 s to one monitor, on crowded cores. Each column is one run.

| Questions | Before | After |
|---|---|---|
| `capture-answered`, for 4,737 triggers | 5,814 | 379 |
| `permit-published`, for 470 | 965 | 51 |
| `paid-release-express`, for 264 | 372 | 33 |
| `paid-release`, for 9,286 | 1,435 | 1,299 |
| `settled-promptly`, for 4,737 | 687 | 562 |
| All rules | 9,344 | 2,359 |

The run on 100 machines was not repeated for this entry.

`OldResultTest` fails without the change, and without either of its two guards. We doubt that the property test's cases are long enough to have an old future.
So 1,500 of those with waits ran with every such read taken for old. None had a wrong answer. Seed 770450 lacked a suspect, as it does without that.

## What still asks

- **Hops of about a second.** The exchange of witnesses goes back six slices, or ten after a hint. A run in which the application was starved asked 29,000 questions.
- **A window of steps on an entity that has just started,** since an earlier incarnation may have stepped. We read that off a few rows.
- **A busy actor's steps while the trigger's message is on its way,** if that way leaves the slice.

Bounding an earlier slice's clocks by node, and not for all nodes, was tried for the last. 407 of `paid-release`'s windows asked, against 416, so it was not kept.
