# An element's causes in a stream

## The problem

A stream's interpreter is one actor that mixes its elements, so each of its steps hid its causes. Across a projection or the Kafka connector no `through` held,
no `caused by` was decided, and a chain ended at `ActorGraphInterpreter/flow-7-0`. Most services that share events use one of the two.

## What to record

The options that lost were weighed on paper, and have no figures.

| Option | Outcome |
|---|---|
| A strand for each element | Wrong. A projection with `mapAsync(1)` really does handle its events in order, and would be reported |
| A record at each stage | A stream that only counts a million numbers would write millions |
| **An aside that names the element's cause, written only when the stream sends, waits or reads** | Chosen. The actor's own order stays as it was. 500 elements through four stages leave under 30 records |

The aside has the mark `ELEMENT`. A step that it names has brought the element. A step that anything else names still hides its causes.
So the unknown case needs no record of its own, and an older agent's streams mean what they did. A group adds a join for each further cause, and is cut down to one record at 16.

## How to follow an element

| Option | Outcome |
|---|---|
| A table by the element's identity | `Done`, small numbers and interned texts are shared, so it gives false links |
| Pekko's `ContextPropagation` | It keeps one context for a stage, and `buffer` and `mapAsync` do not call it |
| Hooks in each operator | They are anonymous classes, whose numbers change with each release |
| **Hooks on `grab`, `push` and the one buffer class, and a table of what each stage does between them** | Chosen. `StageKind` has 13 known kinds, and any other stage is unknown |

Reading the stages' sources changed the plan four times.

- `groupedWithin` and `batch` take an element that does not fit, and only then give out the group before it. The latest cause is kept apart until the stage's `pending` field has been read.
- Users build groups with `statefulMapConcat`. If the element in hand were its only cause, `through` would be falsely broken. So it is one cause, and the rest are unknown.
- A supervised group drops elements after a failure, so it is unknown.
- `flatMapConcat` sends substreams' elements through a queue of the same actor, with no message.

**Wrong guesses.**
- That a source acts only when it is pulled. `Source.future` sets its callback as it starts, and emits later through a handler.
- That a complete promise holds its value. After `flatMap` it holds a link. The test met that only by a race, on Pekko 1.1.5, and now waits for it.

## The search

Only a record's cause can be followed, so under `through` the backward side walks the element and the forward side stops at the stream.

The first design fell back to a search that passes every stream as an actor, as soon as it met an unknown element. But a dock that also gets a ticker's messages would then
have left every race behind a projection unchecked. Now only the stream with the unknown element is opened.

That version had a false report. Only the forward side knows the reads that follow a `persists`, and it had stopped at a stream's untraced read. No written case had
the two together. `RandomStreamsTest` was added for that reason, and found one needless gap at its 519th seed: an element that was older than the match passed for a step that had polled.
4,000 seeds pass.

A cause is also an order. So where a stream hides causes but no order exists, `caused by` is now decided.

## Races behind a projection

We expected this work to raise `lab/services/run projection` from 26 to 38 reports of 40 to all 40. It cannot: the rules there are plain `preceded by` and `followed by`,
and the stream truly orders those races. One run gave 22. The check now works out from the services' logs which races are unordered, and that run's were exactly those 22.

The first form of that check failed for `outbox`, where it demanded 38 and got 34. The services log an event three stages after the source has read it.
Both shipments were the only ones whose own capture was logged next, so the check allows for one event that is read ahead.
