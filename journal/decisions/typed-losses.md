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

## A cause in each gap

Leaving `Gap` without a cause was a mistake. The next piece of code that had to tell stored gaps apart, to say which were checked late, matched three kinds of sentence again.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The public values | One enum, `Cause`, to which `Doubt` and `LossCause.Kind` map | Their own names. Those are internal, and finer than a client can use |
| From a remark to its losses | `Loss.of`, for both the store and the gaps | |
| From a loss to its gaps | `LossGaps.of` gives rules, nodes, times and reason. The intake's early statement of an unheard run had a copy of this | Giving the ids of lasting losses there too. They depend on earlier slices and on the ledger |
| Causes in the store | For each node, the last eight changes of cause | Spans by cause. A change of cause would count as a new loss, and cost a sweep |
| `NOT_RECORDED` | Six kinds, in one more word beside the flag. Only old batches still have it | A flag for each. All six hide any event, so the first of a batch is enough |

The enum is loaded with the recorder, since its first use may be by a hook that has run out of stack.

`Digests` gave the same 1,500 lines before and after, with `-Ddigests.without=cause,lostBy`: 500 seeds each from 0, 10,000,000,000 and 76,000,000,000, with 10,866 reports and 4,400 gaps.

## What remains

- A partition's own skips and forgotten state reach their gaps as `Unjudged`, and not through `LossGaps`. `UnreadableKeys` and outages are outside the store.
- `OldGaps`, `OldEntries` and `OldFormats` read the sentences that earlier releases stored. Many scripts in `lab/finds`, and many tests, still match on words.
- The ledger and the webhooks join gaps whose reasons are equal, whatever those say.
