# The causes of a stream's end

## The problem

Every report on Eclipse Ditto was incomplete, though nothing was lost. Its gateway reads each body with `fold`, whose result had "all its elements, and maybe more".
The "more" was the stream's end, which was not followed. Trusting `fold` completed 9 of 15 reports. The other six were put down to "a body that comes after its headers",
and the callback that brings such a body was suspected. That callback was followed all along. The body passes two of HTTP's own stages, a limit on its size and a nameless
one that watches for its end, and both counted as unknown.

## What causes an end

A cause that is left out of a complete list gives a false report, so the question was what a user would count.

| Option | Outcome |
|---|---|
| Trust `fold`: its elements are all its causes | Wrong. Whoever calls `queue.complete()` sets the result off, and an empty stream's result has no other cause |
| Whatever is in hand when a stage completes its outlet | It depends on a race. `mapAsync` completes in its input's end or in its last future's callback |
| The source's end, and the elements that reach the sink | `mapAsync(ask).collect { case Failure… }.runWith(Sink.seq)` waits for every reply, and its empty result would have none as a cause. `Future.sequence` has them all |
| Each stage adds all its elements to the end | Each stage would keep, and in the end record, what the sink has already |
| **Each stage adds only the elements that it did not pass on** | Chosen. A `map` keeps nothing, a `filter` what it dropped, and a sink everything |

## Bounded memory

A set of more than 16 causes is written as a record, which then stands for them. That is a record for each element. `fold` and `Sink.seq` pay it, since the result holds those elements.
`Sink.ignore` mostly ends an endless stream, such as a Kafka consumer's, and would pay for a result that never comes. So a stream with no folding stage keeps 16 causes and the latest,
and says that there may be more. After that an element costs one comparison.

`sliding` keeps its latest 16 elements' causes and writes no record, since each element is in many windows.

`statefulMap` and `statefulMapConcat` stay unknown. Their state may be a group, which is a cause, or a set of keys seen, which is none. `scan`'s result is by definition a function of all elements so far.

## What an element pays

20,000 elements went through `map`, `filter` and `map` to `Sink.ignore`, 1,200 times. These are nanoseconds an element: the 5th percentile of the rounds, in each JVM, on 3 cores of a busy machine.

| No agent | Before | After |
|---|---|---|
| 93, 129, 89 | 202, 250, 204, 253, 210, 283 | 263, 264, 279, 249, 261, 291 |

The medians differ by 34 ns, or about 7 for each stage, and the ranges overlap. Casting each connection to one interface only, to spare the JVM's cache of subtypes, changed nothing: 254, 266 and 248.

## Saying why

The aside that marks unknown causes now bears the stage's name. Before, a step that acted only for unknown elements needed no aside, so this is one more record for each such step that sends.
HTTP's and TCP's own stages are left nameless, since each request passes them and then begins a chain of its own.

## Wrong guesses

- That an element which is given out is the last one that was taken. A queue that is completed while it still holds elements ends when the last of them is pulled,
  and that push made it forget who had completed it. Eleven of the new cases failed, all those in which the stream was slower than its producer.
- That a stage takes each element that it is offered. `drop` asks for the next without a look, so the dropped one was no cause of the end. The test's stage before it mostly
  kept that element too, and so it failed only on a loaded machine. An element that is still on its connection when the next one or the end comes now counts as dropped.
- That every element which is passed on reaches the sink. `divertTo` passes it to another, and a result that had waited for it was reported as not caused by it. And that only sinks act on an end:
  `orElse` lets its alternative in for one, which `Sink.head` never sees. A review found both among 30 ways to end a stream (`lab/finds/run stream-ends`). They are unknown now.
  Counting them would need the causes for each outlet and inlet. `groupBy` is left as it was, since nobody takes one key's elements for causes of another's result.
- That the end can be handed to the next stage when the outlet is closed. `take` may end for an element while the source's end still waits behind that.
  So the causes wait on the connection until the interpreter delivers the end.
