# `groups reopen` forgets that another bug was resolved (hush-2)

**Found by** the test of the fix to chore-5, which caused it.

**How it showed.** A group was resolved, and the rule's two clauses were swapped. The other clause's bug, which now had that id, was muted and reopened. When the resolved bug came back, its report alerted as an ordinary one and never became `regressed`.

**Cause.** Read from the code. For a reopening, `GroupMarks.Marked.isEndedBy` ends each mark that was made under the id, and not only a mute.

**Fix.** A reopening that ends the shown group's own mark ends only the mutes among the other marks of that id. Only entries of format 9 do this.

The first idea was never to end another clause's `resolve`. But no group shows that mark, so nothing could then remove it, and it counts towards a rule's 200. So a `reopen` that can mean nothing else still ends it.

**The same mistake elsewhere.** With all reports deleted, a command took the oldest mark of an id for the group's. It now takes the latest.

**Cost.** None.

**Tests.** `QuietReportsTest.reopeningAGroupsOwnMarkLeavesAnotherClauseResolved`, seen failing, and `lab/finds/run hush-2`.
