# public-5b, public-5c: texts that were made to share a hash are equal (open)

**Found by** the review of [public-5's fix](public-5-broken-text.md). A search of 50 million gave two long texts with one abridged form.

**A wrong guess.** We took it for a matter of long texts, which a stronger hash in `Texts` would mend. But the engine knows every key, short ones too, only by `Keys.code`, and tests `==` within a message by it.
A search of 60 million gave seven pairs of 19 characters. On real processes, an `Ack` of one key hid the violation of the other, with no gap (public-5c).

**No fix was built.** It is not impossible, but each way that was weighed changes most of the engine.

| Way | Why not |
|---|---|
| SHA-256 in the abridged form | It would pass public-5b's test, but the form is hashed to 64 bits again. And one text would differ between an agent of 0.6.0 and a new one, undetectably so in a hashed field |
| The same as a suffix that only counts if both sides have it | Its code would have to ignore the suffix, so keys and `==` would stay as they are |
| Compare the values when the codes are equal | Most cells hold no values. Every rule with a text for a key would need them in its state and checkpoints, and would lose the quick visits |
| Seed the code with a secret of the cluster's | The likeliest. Gaps, checkpoints and the archives' postings all store codes, so each needs a migration. Long texts need the suffix as well |

**Tests.** `lab/finds/run public-5b public-5c`, which are expected to fail.
