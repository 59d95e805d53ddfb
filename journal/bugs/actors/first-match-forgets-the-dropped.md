# first-match-forgets-the-dropped: a stream that ended early was not caused by the elements that it had dropped

**Found by** a tester.

**How it showed.** Behind `filter`, `collect` or `drop`, the result of `Sink.head` or `take` was reported in 10 of 10 flows. The generated test found the same behind `zip`, `merge`, `concat`, substreams and last groups.

**Cause.** A stage keeps what it drops for its own end, which never comes.

**Fix.** A stage that ends early [walks upstream](../../decisions/dropped-elements.md).

**Tests.** `StreamResultsIT`, and `lab/finds/run first-match-forgets-the-dropped`.

**Cost.** A few stores for each element, and one walk for each early end.
