# Collections in rules

A batcher that drops the item which fills a batch (public-8) could not be caught: a term bound one value, and every collection was unreadable.

## The form

| Option | Finding |
|---|---|
| `where i in items` | A condition is no part of a key, so every item would be compared with every batch, on one monitor |
| `items: i`, with no mark | It changes what today's rules mean, and a path could not go on inside an element |
| **`items[]: i`, as one alternative for each element** | Chosen. An element can be a key, and triggers, counts, sequences and reports' ids already had a meaning for alternatives |

Two collections in one pattern could mean pairs by position or all pairs, so that is refused.

## The data

A path gives one value, which lists its elements. One record for each element would have made many events of one send, with an order among them.
An agent of 0.5.0 finds no field of that name, so it gives a gap.

A batch of 1,000 items has 1,000 cells. Each takes only the elements that matched under its key, or the state would be quadratic.

Past the limit the whole field is unreadable. Sending the first 1,000 would decide those, but then a verdict would depend on a set's order of iteration.

A report has the elements as one text. An array would have changed the type of `fields` for every client, export and filter.

## What the property test found

`N distinct` was judged only once there were N events, though one event can have N values. So a `must not` missed its violation, in 2 of 600 cases.
The fault was older than collections: two alternatives that read different fields of one message had it too.

A trigger is counted once for each key, as a sequence is. So where elements share a key, the test demands only that the count is not too high.

## In stories

At first `trace --key` compared whole fields, so an item's story lacked its batch. The sieve and the scan now decode a value if its first byte says that it is a collection.
The property test asks for the story of each element that a report shows. It failed in 7 of 20 cases before the change, and in none after it.

A verdict belongs to an event, so the story of one item says `violated` if another item of its batch broke the rule. Keeping only that item's verdict would need a report's
variables to be compared with the trigger's, and any mismatch in their spelling would turn a violation into `held`.

## Not done

The property test has no hashed collection, and the verifier does not translate one.
