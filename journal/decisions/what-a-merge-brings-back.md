# What a merge brings back

**The problem.** 0.8.0 let a returning monitor hand in what a recovery had given up. Six finds then showed that merge losing rules, undoing acknowledged ones, ignoring revocations, and not running at all. It edited rules with nobody's authority, from a copy that did not say what had been committed, and told only a log of what it left out.

**Which changes come back by themselves.**

| Option | Result |
|---|---|
| Order both sides' changes by time, and let the later win | The given-up side cannot know of the other's decisions, so "later" is no consent. It would install the revoked edit, which was the latest |
| Only what can only grow: reports, gaps, revocations | Sound, and the smallest. But an acknowledged edit that nobody contests would need a person, and upkeep-1-cut-off would fail |
| **Those, and edits that nothing speaks against** | Chosen. The ledger checks in the installing write that each is committed, that no editor was revoked, and that its history has the cluster's last apply of that set |

Edits go in all together or not at all. A first thought was to group only sets between which a rule's name had moved. But a rule can be renamed as it moves, and `hash` binds every set, so no grouping is safe.

Everything else is a `GivenUpChange`, kept in the ledger under an id that every monitor derives alike. A settled id stays settled, so neither the order of returns nor a restart brings one back.

**Where the two histories parted.** For changes, a binary search over the two records of changes, whose entries bear their time. That needs nothing to have been stored at the recovery, so it works after one by 0.8.0 too. For reports and gaps, `Forks`.

**What is kept meanwhile.**

| Option | Result |
|---|---|
| A file of JSON, as in 0.8.0 | It needs room and time that grow with the reports, just when the disk holds two databases. A failure to write it lost everything |
| Hand in before taking the cluster's copy | The monitor could not vote until the cluster had room for its reports |
| **A checkpoint of the store, of hard links** | Chosen. It takes no room that the copy had not needed anyway, but holds that room until the merge ends |

**A new command.** `monitors given-up` is the least that lets a person see, apply and discard. Changes of members, and all that a release before format 14 stored but for edits, can only be listed, and repeated by hand.
