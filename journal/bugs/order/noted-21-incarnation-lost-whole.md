# An incarnation that was lost whole changes no verdict (noted-21)

**Suspected** from [an option that was not taken](../../decisions/keys-that-wait.md#options-that-we-did-not-take): an entity's old move is taken on trust, and an incarnation on a third node whose start and stop were both lost stays unseen.

**It gives no wrong answer.** What is trusted is only that the first incarnation came before the last, and no third one bears on that.

| The run | Verdict |
|---|---|
| The first was seen to stop before the last started | They are in order by the contract, whatever lived between |
| It was not | `Residences` sees two starts with no stop, and the order is unknown |
| The rule forbids an event that the lost one may have sent | That node's loss leaves the trigger unchecked |

**Test.** `LongLookBackTest.anIncarnationThatWasLostWholeDecidesNothing` has all three, five hours later and with no archive. It passed with no change. It uses real recorders, but was not run on real processes.
