# Races with a peer were held once it was gone (strain-3)

**Found by** the examination of the verdicts under strain (strain-3).

**How it showed.** A member with no agent outlived the last monitored one, took payments, and stopped. The operator ran `nodes gone`. Releases of 3 s later were concurrent with those payments, and all 20 were held.

**Cause.** [Such a peer](core-4c-peer-outlives-its-witness.md) has a gap and no loss, so no window knew of it, and the gap ended at the operator's word.

**Fix.** The ledger lists that moment among its outages. So the leader flags each rule about concurrency for one window more, and the engine doubts the keys whose history spans it.

A loss for the whole time was not chosen: it would turn the races between monitored nodes into suspects until an operator acts.

The first version also read refused findings outside the ledger's guard, so malformed ones would have stopped it. `StoreTest` caught that.

**Tests.** `UnheardRacesTest.aPeerThatIsGoneLeavesRacesUncheckedForAWindowAfterThat`, seen failing, and `lab/finds/run strain-3`.

**Cost.** It takes one of the four places in that list.
