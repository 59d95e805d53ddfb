# A source of a complete future ordered the step that built it (source-of-a-done-future-hides-a-race)

**Found by** a tester. 0.8.0 has it too. A step that ran `Source.future(reply)` and then released was held in 20 of 20 flows if the reply was back, and reported if it was not.

**Cause.** `Source.future` reads a complete future's `value`, and a read is a wait.

**Fix.** If the future has an element, and no stream is building the source, that read is a continuation's. [The element takes the completion along](bridge-6-complete-future.md), as before.
The first try only skipped the read, and an ask's reply then had no receive. A future that has failed, or holds null, still orders the step, since the source that is made of it has no room for the completion.

**Tests.** `sourceOfADone-*` in `OrderIT`, and the find.
