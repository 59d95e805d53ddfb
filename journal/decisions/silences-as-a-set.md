# A slice names its silent nodes as one set

## The problem

Each dead node that nobody had declared gone was an announcement in every slice. Each of the 60 partitions then extended its loss, sorted its losses, and reviewed whether it was cut off.
With 4,000 such nodes an idle monitor reported no violation in time ([kept-7-silent](../bugs/overload/review-4-many-silent-nodes.md)).

## Options

| Option | Against it |
|---|---|
| Let each partition read the silences from the roster | The roster has only the present. A replay or a late pass must know what a slice lacked when it was sealed |
| Say a silence only in its first and last slice | A pass may begin at any slice |
| Give the loss an end in the far future | Blame and `hangsOn` go by that end |
| Fold old dead nodes into one loss of any node | Every unrelated node's verdicts would be in doubt |
| **Name them in every slice, as runs of ids, and compare that with the slice before** | A slice's owner still looks at each node once |

## The design

When the set differs from the last slice's, a partition turns it into the old announcements and goes the old way, so the meaning is unchanged. While it stays the same:

- `NodeLosses` keeps one end for all of them, and writes it into a node's own times only when a question reaches that node.
- `CutOffNodes` reviews them only if something that they depend on has changed: a group, a removal, or a word that is older than they are.
- `Debts` and the roster remember that they have checked this set.

It applies from the first whole slice of a silence, and not only to old ones, so every test with a silent node runs it. Checkpoints have the same bytes as before.
