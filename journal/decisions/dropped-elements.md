# The elements that a stream has dropped before it ends early

**The problem.** A result is caused by the elements before it. Each stage keeps what it drops, and hands that on with its end. `take`, `zip` and `Sink.head` end first, and took their own causes for complete. Of the generated streams' claims, 262 failed on 0.8.0.

| Option | Verdict |
|---|---|
| Every early end has unknown causes | 20 lines. But `source.map(f).runWith(Sink.head)` drops nothing, and would lose its true reports |
| Each element carries what was dropped before it | Exact through buffers. But it allocates for each element behind a filter, and elements with the same causes would no longer share one record. It would still be lost at `async` and `mapAsyncUnordered` |
| Walk upstream at the end, and take all that was dropped | Stages read ahead, and even `filter` pulls before it is asked. Later elements would be false causes |
| Walk upstream, take what is sure, and be unknown only if more was dropped | Chosen |

Each stage notes what it had dropped at its first push and at its latest. While no stage between it and the end has read ahead, the latest is sure. Otherwise the first is, and behind a stage with several inputs neither. If a stage has dropped more than that, and those causes are not among the known ones, the result's causes are incomplete.

The walk cannot enter a substream or cross `async`. There each stream's actor counts the stages that may have dropped an element. At first only those counted that had also given one out, and one stream in 3,000 drawn ones showed why that is wrong: a filter that drops all, before `concat`. A boundary reads its sender's count as an element arrives, so a stream that drops nothing stays exact across it.

A tester then found two plain streams whose true reports had become suspects. `mapAsync` counted as dropping the element that it was waiting for, and so does a stage now only where inputs meet. And a `filter` forgot all but 16 of the elements that it dropped before `Sink.head`. In a stream that can end early they now go into records, at about one for each dropped element with causes of its own.

**Tests.** `StreamResultsIT` demands exact causes for the plain cases, and that a bystander is known not to be one. For the drawn streams it allows unknown.
