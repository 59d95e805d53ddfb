# A dead node leaves more unchecked than its check allows (K18, open)

**Found by** the audit's `node-killed` and `long-pause`. [One cause](K18-old-loss-doubts-new-keys.md) is fixed.

`lab/check node-killed` was run twice on three cores, below its own load, so these runs do not stand for it.

| Load | Result |
|---|---|
| 20,000 messages a second | The monitors were overloaded, and `nodes gone` came over 10 s after the death. The verifier refused the run, as that bound intends |
| 5,000, with a bug rate of 4% | `nodes gone` came after 4.5 s. Nothing was false, missed or late. 75 of 68,572 other triggers were unchecked, and 361 of 391 violations were reports, but only 0 of 2 in flight and 158 of 169 after the removal |

In earlier runs the missing reports after the removal were of rules that look back a minute with no `history`, which [no sound monitor can decide](losses-by-node.md#the-eight-that-are-left). We did not check that for these 11.

**Tests.** `lab/finds/run K18-node-killed K18-long-pause`, expected to fail.
