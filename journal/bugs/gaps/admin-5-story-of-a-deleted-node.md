# A story says `held` once its node is deleted (admin-5)

**Found by** the test of the operator's tools.

**How it showed.** After `retention --nodes`, 5 of 5 stories turned from `unchecked` to `held`, while a stored gap listed their keys.

**Cause.** A gap names nodes, and a record has only its node's number. A deleted node got a made-up name, which no gap has.

**Fix.** A node that is not on the roster may have had any name. A gap that fits in all else makes the verdict `unknown`, with that gap's id. It is not `unchecked`, since the gap may be another node's. Ruling out the names of living nodes would be wrong, since names are used again.

**Cost.** A trigger that held on a deleted node, during another node's gap, reads as `unknown`.

**Test.** `StoryTest.aDeletedNodeMayBeTheOneThatAGapNames`; `lab/finds/run admin-5`.
