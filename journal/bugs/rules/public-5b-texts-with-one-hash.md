# public-5b, public-5c: texts that were made to share a hash were equal

**Found by** the review of [public-5's fix](public-5-broken-text.md). A search of 50 million gave two long texts with one abridged form.

**A wrong guess.** We took it for a matter of long texts, which a stronger hash in `Texts` would mend. But the engine knows every key, short ones too, only by `Keys.code`, and tests `==` within a message by it.
A search of 60 million gave seven pairs of 19 characters. On real processes, an `Ack` of one key hid the violation of the other, with no gap (public-5c).

**In 0.7.0 no fix landed.** Each way that was weighed changes most of the engine.

| Way | Why not |
|---|---|
| SHA-256 in the abridged form | It would pass public-5b's test, but the form is hashed to 64 bits again. And one text would differ between an agent of 0.6.0 and a new one, undetectably so in a hashed field |
| The same as a suffix that only counts if both sides have it | Its code would have to ignore the suffix, so keys and `==` would stay as they are |
| Compare the values when the codes are equal | Most cells hold no values. Every rule with a text for a key would need them in its state and checkpoints, and would lose the quick visits |
| Seed the code with a secret of the cluster's | The likeliest. Gaps, checkpoints and the archives' postings all store codes, so each needs a migration. Long texts need the suffix as well |

**An attempt.** We built the seeded code, as SHA-256 of a secret and the text, and a suffix of 128 bits for abridged texts. Reports' ids kept the fixed code. These runs are of the engine's test scene, with one `preceded by` rule:

| Run | Result |
|---|---|
| public-5c's keys, with the secret | The violation is reported, with the id that it would have today |
| public-5b's texts, with the secret alone | Still missed: the agent has made them one text |
| The same with the suffix | Reported |
| 20 correct flows, with the secret all along | No report |
| The same, with their acks in a checkpoint from before the secret | 20 false reports, and no gap |
| 20 correct flows with long keys, where only one event has the suffix, as beside an agent of 0.6.0 | 20 false reports, and no gap |

So it would trade a miss that needs made-up texts for false reports after an ordinary upgrade, and we dropped it. Rows cannot be migrated, since most do not hold their key's text.
What is left to try is a secret for each newly installed rule, mixed into the key so that its partition stays. That spares checkpoints and gaps, but leaves old rules, `==` and entities' ids on the fixed code.

## The fix: keep the code, and guard what rests on it

The code has two jobs. It routes and indexes, where a collision costs nothing and stored data depends on it. And it stood for the value, where a collision is a wrong answer. Only the second needs a secret.

| Where the code stood for the value | Now |
|---|---|
| A key's row | Its hash keeps the upper half, and so its partition. The lower half comes from a polynomial hash at a secret point, which the cluster's random id gives. One whole number is left as it was, since those never collide |
| `==` between two fields of a message | The values are compared. A batch has each value once, so that is nearly always one comparison of words |
| A literal | The same polynomial, with a secret of the process, since nothing is stored |
| A long text in the agent | The abridged form gains 128 bits of SHA-256. `Keys.code` leaves them out, so rows, partitions and postings stay |

**Found on the way.** A key of two whole numbers needed no search at all: every step of `Keys.combine` can be undone, so the second number can be worked out. Such keys are guarded too.

**The upgrade.** The 20 false reports above came from rows that were made without the secret. So the secret begins only at a version of the rules in which every clause starts afresh, just as a new hash key does. A new cluster has it from its first rules.
Restarting all clauses at the upgrade would have blinded every long window for a bug that needs made-up keys, and `store-3` demands that those survive.
That left upgraded clusters unguarded, so [old rows are now dropped, key by key](public-5d-entities-with-one-hash.md#the-fix-an-old-row-proves-only-absence).

**Cost.** In a loop on one core of a busy machine, guarding a key took 16 ns for 7 characters and 30 ns for a UUID. `Keys.code` of that UUID took 66 ns in the same loop. It is paid for each matched event, and not for keys of one whole number.

**Actors' ids** had the same fault: see [public-5d](public-5d-entities-with-one-hash.md).

**Tests.** `lab/finds/run public-5b public-5c`, `CraftedKeysTest`, `SecretCodesTest` and `TextsTest`.
