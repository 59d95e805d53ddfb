# A gap for a class that came late said too soon that nothing was left

**Found by** a tester of 0.8.0.

**How it showed.** The gap closed with no trigger left in any key range. Reports of its last seconds were stored after that.

**Cause.** It ended at the present, and checking is always somewhat behind.

**Fix.** It ends at `checkedThrough`. The time after that needs no such gap, since the class is known.

**Test.** `UnknownClassesTest`.
