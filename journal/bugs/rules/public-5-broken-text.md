# public-5: different texts were equal if they had unpaired surrogates

**Found by** a program in the situation of a public bug report: names that were cut in the middle of an emoji. Two violations of five were missed with no gap.

**Cause.** UTF-8 cannot hold half of a surrogate pair, and Java writes `?` for it. So `"bo\uD83D"`, `"bo\uD83E"` and `"bo?"` left the agent as one text, and had one keyed hash.

| Option | Result |
|---|---|
| Encode a half in three bytes, as WTF-8 does | Exact in batches. But each later place needs the same care: the ledger's keys, URLs, the terminal, exports, and the JSON parsers behind webhooks, which we do not own |
| Call such a text unreadable | Safe, but a gap where the truth can be had |
| Escape each half | An exact escape must also escape itself, and then changes each time that it is applied. Values are normalized in the application, in its agent's process, and again in the monitors |
| **Abridge it as a long text is: its beginning, with U+FFFD for each half, and a hash of the whole** | Chosen. The hash is over UTF-16 units. It is one place, and all that comes after sees only well-formed text |

Literals, searches, actors' ids and keyed hashes all pass through that place.

**Found on the way.** `<` compared two abridged texts by their hashes, which was already wrong for long texts with the same first 64 characters.
Such a comparison is now unchecked, unless the kept part decides it. The page also cut labels in the middle of a pair.

**Left.** Two abridged texts are equal if their beginnings and their 64-bit hashes are.

**Tests.** `TextsTest` draws 20,000 pairs, and failed before the fix. Also `ConditionTest` and `lab/finds/run public-5`.
