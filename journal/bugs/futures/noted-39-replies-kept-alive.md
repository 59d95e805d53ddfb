# noted-39: an `allOf` that nobody read kept its asks' replies alive

**Found by** a review of the limits that the manual states. `lab/finds/run noted-39` showed it with a weak reference.

**Cause.** A later read of the `allOf` is the replies' receive, so it held them for that record.

**Fix.** It holds a reply weakly unless a rule names somebody's receive of its class, or its send has no record yet. If the reply is garbage by the time of the read, the receive is recorded by its class, with unreadable fields.
A rule that was added meanwhile therefore gets a gap, and misses nothing in silence.

**Cost.** In a chain, such a receive may lack its shown fields. Its send has them.

**What is open (noted-39b).** A reply that a rule needs is still kept. The contract matches fields as they are at the receive, and a reply can be changed until then by whoever else holds it.
A copy of its fields at the time of the `allOf` would give a wrong answer if the reply was changed and then dropped, and nothing tells that run from one where it was only dropped. A weak reference would give gaps in healthy runs.

**Test.** `HeapIT`'s `unreadReplies`, and the find.
