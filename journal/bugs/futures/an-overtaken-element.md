# An element of `mapAsync` had unknown causes if a later future was complete

**Found by** `OrderIT`'s scene `element-replies`, which failed once on crowded cores.

**How it showed.** Repeated under load, that scene failed 5 times of 1,400 on the agent as it was before the fixes of tasks. In production it is a needless gap.

**Cause.** A handler read a later element's complete future, and then gave out the earlier element, whose result had just come. `AwaitedResult` still held that future, saw another value go out, and called the causes unknown. The first guess was a callback that ran inside the stream's step. The records of the failures showed otherwise.

**Fix.** A read that has gone into a place of the buffer is forgotten when a place comes out.

**Tests.** `element-overtaken` in `OrderIT`, which forces that order. The old scene then passed 1,400 times of 1,400.

**Cost.** None.
