# Typed losses

## The problem

A loss was a time, a scope and a sentence. Five decisions read the sentence: whether a node had run before it joined, whether it had left a peer
behind, which peer it meant (by a regular expression), whether a gap was a skip's, and whether an operator had said that a peer was gone. Five
built-in records were told by their shapes' names. So a better wording would have changed verdicts, and a new kind of loss had no place to say
what it can hide. Nine fields of `KnownLosses` each had their own way to be added to, asked and saved. The aim was types with no change of behaviour.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| A cause | `LossCause`: a kind, a peer and a text | A bare enum that gives the text. Gap ids hash the text, and a peer's loss has had three wordings, so an old batch must keep its own |
| Old batches | A typed loss has a new tag, and `OldFormats` reads the old tag | Passing the batch's format to each reader. Shapes are cached by their bytes across batches, and archived slices hold them outside any batch |
| A skip's gap | `GapBook` gives those ids with each turn's gaps | A field in `Gap`, which would change the public JSON |
| A peer that is gone | `Command.PeerGone`. `OldEntries` makes one from an entry of an earlier format | A field in `Findings`, which are split and rebuilt in several places |
| Journal marks | Values of `Mark`, and `JournalMark` is gone | Keeping both, in which an awaited write was one of each |
| The store | `LossStore`, by `Hidden`: what a loss can hide | Keeping every kind by node, which would hold each fleet-wide span twice |

`RecordType.mark` was null for most records, and is now `Mark.NONE`. It became a method, so that a stray `mark != null` fails to compile.

## Checks

`Digests` in `lab/conformance` prints a hash of each seed's reports and of its gaps, ids included. Run it on two builds, with the class path of
`lab/conformance/run`, and compare the lines.

| Change | Seeds | Reports | Gaps | Seeds that differ |
|---|---|---|---|---|
| Typed causes | 0 to 999 | 7,501 | 3,511 | 0 |
| Those, the marks and the store | 0 to 1,999 | 14,606 | 7,415 | 0 |

The property test draws no peer without an agent, and no `LEAVING` or `RECOVERED`. Only the engine's own tests cover those. `NodeGapsTest` pins
the ids of four declared losses, which were worked out apart from the code, from the texts of 0.5.0. Speed was not measured.

A [killed container](killed-containers.md) has a cause and a scope of its own, `KILLED` and `OWED`.

## What remains

- **One function from a loss to its gaps.** `NodeGaps`, `DeclaredLosses`, `UnheardRun`, `LeftPeers`, `Joins` and `GapBook` each make their own ids,
  and most keep state from slice to slice. With the ids pinned, one function would only dispatch to them. They need one model of an incident first.
- **One record.** `Notice.Loss`, `Remark` and `Unjudged` share a cause, but are three. The store's `Loss` has no cause, since spans of
  different causes run together. `UnreadableKeys` and outages are outside the store.
- **The agent's one-off losses** are all `NOT_RECORDED`, since a batch has one flag and one text for them. "It exited while a thread was recording"
  needs a flag of its own before it can hide less than all events. An old batch's lasting loss is read as `NOT_RECORDED` too.
- **A gap has no cause in its JSON.** The ledger and the API group gaps by equal reasons, the lab's checks match on words, and `OldGaps` reads
  those that 0.1.0 stored.
