# Two rules that say the same can leave different triggers unchecked (forms-doubt-unequally, open)

**Found by** `lab/conformance/run same`, in 2 of 1,500 further cases. The verifier found no false report and no miss in either.

| Seed | How it shows |
|---|---|
| 11161000000008 | Under `unmonitored journal` and beside a killed node, `must not be followed by` holds, and `must` has a suspect. It looks like [a proof that was lost](proof-lost-while-a-chain-waits.md) |
| 166700000154 | Beside a silence and a stuck handler, `must not be preceded by` counts one unchecked trigger, and `never … then` none. Both lie under the silence's gap |

**Cause.** Not traced.

**Tests.** Two in `SameVerdictsTest`, which are expected to fail.
