# When a reply is passed on, and when it is sent anew (agent-5, agent-8, agent-12)

Found by the examination of the agent. All three gave false reports, and all lay in the decision whether a callback is transport.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| agent-5 | `foreach { _ => audit ! Audit; replyTo ! Done }` lost its own order if the reply was `Done` too | Any send of the reply's object was taken for the reply | Only the framework's own callbacks relay. What application code sends is a new send, as `forward` is |
| agent-12 | `ask.recover { ... }.pipeTo(self)` had two sends and two receives, as had `recoverWith` and `retry` | The agent asked who wrote the function, and not whether it ran | A callback that Scala passes by is transport. So is one of the framework's that returns the future it was set on, as `retry`'s does |
| agent-8 | `completeWith` in a callback dropped that callback's past | It counted as an act only inside an actor's step | Wherever it is called, the promise comes after both the call and the other future |

The same doubling as agent-12's came from `flatMap(_ => ask).pipeTo`, `thenCompose` and `completeWith`, where the future waits for more than the reply. The pipe's
strand now receives all of that as completions, and the reply is still sent once and received once. The lead that `failed.foreach` beside `pipeTo` added a receive
was right, and is fixed too.

## Tests

In `OrderIT`, these failed before: `replyAfterSend`, `constantReply`, `completeWithInCallback`, `recover`, `recoverWith`, `retry`, `flatMapped`, `composed`, `completedWith` and `besideFailed`.

## Cost

A callback that passes a reply on by hand, such as `ask.foreach(reply => target ! reply)`, now has a receive and a send of its own. A rule that counts
such a reply's sends by `any` sees two. No format changed.

## What did not work

- Relaying by hand only as a callback's first act, and only an object that has fields, was considered. It is still a guess: a constant can have fields, and the callback's own `sends` event is then missing.
- The first test for "the function is a promise" also matched the converter behind Java's `ask`, which is a future too. Every Java pipe got a strand, and `LocalLinksIT` caught that.
