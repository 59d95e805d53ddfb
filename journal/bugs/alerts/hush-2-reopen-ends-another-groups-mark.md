# `groups reopen` forgets that another bug was resolved (hush-2)

**Found by** the test of the fix to chore-5, which caused it.

**How it showed.** A group was resolved, and the rule's two clauses were swapped. The other clause's bug, which now had that id, was muted and reopened. When the resolved bug came back, its report alerted as an ordinary one and never became `regressed`.

**Cause.** Read from the code. For a reopening, `GroupMarks.Marked.isEndedBy` ends each mark that was made under the id, and not only a mute.

**State.** Open. `lab/finds/run hush-2` shows it.
