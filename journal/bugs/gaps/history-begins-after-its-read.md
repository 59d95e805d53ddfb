# A trigger that follows an early read lay outside its history

**Found by** trying more forms of rule on [a late confirmation](../rules/late-confirmation-leaves-the-window.md).

**How it showed.** With `history from ... persists`, a correct flow whose release came before the confirmation had a gap and a suspect for good.

**Cause.** The history had not begun yet, and a trigger with that doubt did not wait for the write.

**Fix.** It now waits. Once the write is confirmed, a search shows whether the trigger follows it, and so lies within its history. At first only a clause that names a `persists` waited, and a missing event proved nothing.

**Cost.** One search for a trigger whose history's start has a later clock.

**Tests.** `EarlyReadTest.aLateConfirmationPutsNoReadOutsideTheWindow`, and `aTriggerAwaitsTheWriteThatOnlyBeginsItsHistory`, which was expected to fail.
