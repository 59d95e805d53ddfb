# noted-39: an `allOf` that nobody read kept its asks' replies alive

**Found by** a review of the limits that the manual states. `lab/finds/run noted-39` showed it with a weak reference.

**Cause.** A later read of the `allOf` is the replies' receive, so it held them for that record.

**Fix.** It holds a reply weakly unless a rule names somebody's receive of its class, or its send has no record yet. If the reply is garbage by the time of the read, the receive is recorded by its class, with unreadable fields.
A rule that was added meanwhile therefore gets a gap, and misses nothing in silence.

**Cost.** In a chain, such a receive may lack its shown fields. Its send has them.

**A reply that a rule needs (noted-39b)** was still kept at first. The contract matches fields as they are at the receive, so a copy made earlier could be wrong, and a weak reference alone would give gaps in healthy runs.
But most replies cannot change. If each path that the rules read or show passes only final fields, and ends in a text, a whole number, a UUID or a boolean, the `allOf` now keeps those values and holds the reply weakly.

**What is left.** A reply is still kept if such a path has a field that is not final, a method, a collection or a value of another kind, or if its sender had no past. For a field that can change no fix is possible: nothing tells a reply that was changed and then dropped from one that was only dropped.

**Tests.** `HeapIT`'s `unreadReplies`; the finds noted-39 and noted-39b; and collected-reply, whose verdicts rest on the kept values.
