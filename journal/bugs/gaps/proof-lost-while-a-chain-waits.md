# A proved violation became a suspect while its chain waited

**Found by** the comparison of rules that say the same, at seed 166000000282. `must not cause` held, and `must cause` was unchecked.

**Cause.** The first look proved the violation, since no journal had been used by then. Its report waited a slice for a record of its chain. The next look had to show by a walk that nothing was written, and could not beside a killed container.

**Fix.** A trigger notes that only its chain is awaited, and then keeps its verdict, as one with a stored report does.

**Test.** `SameVerdictsTest` has that seed.
