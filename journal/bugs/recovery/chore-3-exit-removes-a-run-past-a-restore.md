# An agent that learns of a restore at its exit leaves no gap (chore-3)

It is fixed. [The file of chore-1](chore-1-run-past-a-rollback-is-missed.md) has its cause, its fix and its tests.
