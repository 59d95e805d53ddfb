# Four scripts lost their two hours

**Found by** a run of all the finds, in which review-5 gave no result.

**Cause.** review-5 and upkeep-2, -4 and -9 restart the monitors with their wall clocks ahead, to stand for hours. Since [the fix of K16](../clocks/K16-stepped-clocks.md) a monitor sees through that, and keeps its time.
upkeep-4 then passed without testing anything.

**Fix.** The scripts delete the monitors' `time` files at that restart. What they check is unchanged. review-5 then passes, and fails on f7636bf9.
upkeep-4 and upkeep-9 also give no result unless `checkedThrough` has moved by their hours, and upkeep-9 unless retention has forgotten its node.
