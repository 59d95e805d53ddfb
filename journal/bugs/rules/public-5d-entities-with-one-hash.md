# public-5d: two entities whose ids were made to share a hash were one

**Found by** the review of [public-5c's fix](public-5b-texts-with-one-hash.md), which guarded keys and left ids.

**How it showed.** An entity sent an `Ack` and stopped. Another, with the crafted id, then sent a `Release`. It passed for the next incarnation, so the rule held and no gap said otherwise.

## Every place where a public code stood for a text

| Place | Harm | Now |
|---|---|---|
| An entity's identity | A false order, as above | A secret code of the id (`IdCodes`) |
| A persistent actor's identity, which the agent makes | The same within one JVM | The actor keeps 128 bits of SHA-256, and records carry `first + secret * second` |
| A sender's address in a cell, for `through` | A path through the wrong actor was allowed | The secret code |
| The steps of `Cart(id)` | The other's steps closed the window: a false report | The public code still finds them, and their ids are compared |
| Notes on one trigger, and a report's id | Two elements of one collection gave one report | The keys' secret, and the text itself in the id |
| A story | It had the other value's events | Values are compared once their codes fit |
| A name that is freed, and the writer that a recovery borrows | A false order | A secret of the JVM, or of the cluster for whole paths |
| A journal's state or position | None: an order there needs the writer's random id or one identity as well, since another store can have the same position | Unchanged, so recoveries are joined across the upgrade |

## Where the secret comes from

| Way | Verdict |
|---|---|
| A strong hash with no secret | An identity has 54 bits, so a pair takes 2^27 tries |
| A secret in `Keys.code`, and a second look-up in old volumes, as the earlier entry planned | Every comparison of two identities would need to know both schemes. There are about 50 |
| The keys' secret, from the plan | It is 0 in an upgraded cluster, and every reader of old slices would need the plan of their time |
| **Each role carries its cluster's id** | Chosen. A batch still says all that is needed to read it, and an old archive has no secret and keeps its postings |

The engine already knew what to do when ids are hashed anew: a hand-off across that change is unknown. The upgrade and a restore are now such changes.
**That had a hole, which we had seen and wrongly put down to the upgrade's own gap.** A scheme counted only from its first start or stop to its last. An entity that took its ack later, and was killed with nothing lost, then gave a false report
in its next incarnation. A review found it, in the engine's scene. A scheme now lasts for as long as its actors act (`NewSecretTest`). Doubting every time in which a new scheme begins was simpler, but lost a report that `ActorIdTest` rightly demands.
A key owner takes the secret for `through` from the latest role that it has met. If that is the wrong one, no address fits, and a search decides.

The cluster's id is secret only from those who choose entities' ids. Whoever can read `status`, the feed or a webhook knows it.

**Cost.** One polynomial for each entity in each batch, which the earlier entry measured at 16 to 30 ns, and one multiplication for each record of an unsharded persistent actor.

**Tests.** `lab/finds/run public-5d`, and `CraftedKeysTest`.

## Can an upgraded cluster guard its new rows?

**Its old rows cannot be guarded.** Take two runs under 0.7.0. In one, key A has had its `Ack`. In the other, key B has, which shares A's hash. Both leave the same checkpoint.
After the upgrade A's `Release` comes. It holds in the first run and is a violation in the second. Only a gap for every old row would be right in both, and that is `rules clear`.

**Its new rows could be.** At first we weighed these on paper, and built none.

| Way | Why not |
|---|---|
| Guard every key, and find an old row by the upper half of its hash, which the secret leaves alone | With a million old rows, one new key in 4,000 would take a stranger's row. That is a wrong answer in ordinary use |
| Send both hashes with each cell, and rename an old row when its key next comes | It is exact. But ended histories, watches, suspects and the notes' codes are all kept under the old hash, and each one that is missed gives false reports after an ordinary upgrade, as the first attempt did |
| Keep the public hash, and add a secret tag to each cell, so that two tags in one row give a gap | A cell has no spare bit. Upgraded clusters would pay a word for each cell, and a test on each short path, for ever |
| Run each old clause beside a guarded twin, and hand its triggers over after one window | It does not end for a clause with a `history` |
| Start all clauses afresh at the upgrade | It is one line, and sound. It blinds every long window of every cluster once, which store-3 forbids |

We then thought the second way the one to build. That was wrong: like the third and fourth, it still trusts each old row, and so leaves the wrong answer above for as long as one lives.

## The fix: an old row proves only absence

An old row cannot say whose events it holds. But **the lack of one is exact**: a key with no row under its public hash had no event. So every cluster now has the secret, and `UnguardedRows` empties each checkpoint of 0.7.0 or earlier.

| In the old checkpoint | Afterwards |
|---|---|
| An open match | It is unchecked, under a gap that names the upgrade |
| A key's earlier events | A trigger of that key that looks back to their time is unchecked, unless a later event decides it |
| No row for a key | It is judged in full, so store-3's new keys are still reported |
| Losses, clocks, counts and entities' homes | They are kept |

The keys are noted by the upper half of their hash, which the secret leaves alone. That was unsound as a way to *find* a row, and is sound as a way to *doubt* one. A stranger's match costs a gap for at most one new key in 70,000.
They use the table of unreadable keys, so no format changed. Every later checkpoint carries it, so a partition lists 1,000 keys at most. With more, all its keys are in doubt for that time, as after a lost checkpoint.

**Whole numbers are not spared,** though their hashes never collide with each other. A row does not say that its key was one, and a text can be made to share a number's hash.

**What it costs.** Verdicts that rested on an old event were nearly always right, and are now gaps: `OldCheckpointsTest` went from four reports and four held to one of each.
It costs less than it seems where applications run through the upgrade. Their old agents are refused, and that loss already lies in every window that spans it.

**What went.** The ledger's `guardsKeys`, each branch for a plan with no secret, and the conversion of old rows' witnesses.

**Tests.** `OldCheckpointsTest`, with the checkpoints of five releases, and `RulebookTest`.
