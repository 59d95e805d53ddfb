# A trigger that follows an early read lay outside its history (open in part)

**Found by** trying more forms of rule on [a late confirmation](../rules/late-confirmation-leaves-the-window.md).

**How it showed.** With `history from ... persists`, a correct flow whose release came before the confirmation had a gap and a suspect for good.

**Cause.** The history had not begun yet, and a trigger with that doubt did not wait for the write.

**Fix.** It now waits, if its clause names a `persists` too. Then that event decides it.

**What is left.** A missing event still proves nothing there, and a clause that names no `persists` does not wait. The history's start would need the time of its write, which only a search from the trigger can tie to it.

**Tests.** `EarlyReadTest.aLateConfirmationPutsNoReadOutsideTheWindow`. `aTriggerAwaitsTheWriteThatOnlyBeginsItsHistory` is expected to fail.
