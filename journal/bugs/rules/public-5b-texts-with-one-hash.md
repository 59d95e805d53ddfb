# public-5b, public-5c: texts that were made to share a hash are equal (open)

**Found by** the review of [public-5's fix](public-5-broken-text.md). A search of 50 million gave two long texts with one abridged form.

**A wrong guess.** We took it for a matter of long texts, which a stronger hash in `Texts` would mend. But the engine knows every key, short ones too, only by `Keys.code`, and tests `==` within a message by it.
A search of 60 million gave seven pairs of 19 characters. On real processes, an `Ack` of one key hid the violation of the other, with no gap (public-5c).

**No fix has landed.** It is not impossible, but each way that was weighed changes most of the engine.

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

**Tests.** `lab/finds/run public-5b public-5c`, which are expected to fail.
