# gone-4: another future's result was taken for the piped one

**Found by** the examination of [wary-4b's fix](../actors/turns-2-what-the-holds-missed.md), which caused it. It was never released.

**How it showed.** After `save().onComplete(..)`, a method piped another future. The result of `save` passed for a message and hid Pekko's `Done`: 10 false reports of 10.

**Cause.** `Pipes` guessed which future was in hand from the order of the instructions.

**Fix.** It follows each future through the operand stack and the locals, and forgets it where paths join.

**Tests.** `SendsTest`, seen failing, and `lab/finds/run gone-4`, which is under a gap, as in 0.4.0.

**Left.** `Sends` still takes the result of the latest lambda for the piped one, unless a method's future comes between. No script has tried that.
