# A late pass that ran out of room cost the present its matches

**Found by** `LateWithLittleRoomTest`, once its ids had a secret, which changes how rows pack.

**How it showed.** With half as much room again as the state needs, one partition forgot all its open matches, under a gap.

**Cause.** Late passes may not take the last eighth of the memory. One that met that limit forgot rows, as any pass does. It was stopped only if the memory was nearly used up, which that eighth prevents, so it went on and took the first pass's place.

**Fix.** It is stopped before its findings are collected, and starts again on the heap, where one late pass may always run.

**Test.** `LateWithLittleRoomTest.copiesThatFillTheRoomHoldNoLatePassUp`.
