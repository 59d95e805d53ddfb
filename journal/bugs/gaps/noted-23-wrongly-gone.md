# A JVM that was wrongly declared gone, and then died, had no gap (noted-23)

**Found by** reading the manual's limits, and shown on real processes.

**How it showed.** A JVM was cut off, and `nodes gone` ended its node. It broke a rule and was killed. Its successor removed its spool, and the violation had neither a report nor a gap.

**Cause.** The monitors turned the finder away at its hello, so nobody read the batches that disproved the operator's word.

**Fix.** A finder's hello says that it brings remains. For a node that is gone, `Afterlife` reads those batches' headers. If a record or a loss is later than the end, the gap is stored before the finder is turned away.

| Not chosen | Why |
|---|---|
| A stand-in for every disowned spool | A node that a witness rightly ended would get a gap from its death until its spool was found |
| The finder compares the times | Only the monitors know the end, and a ring's last records can be dated only after a welcome |
| Checking those records | No slice waited for them, so no copy was kept for a late pass |

**Cost.** Such a spool is sent two or three times before it is removed. The hello has one more byte at its end.

**What cannot be fixed.** With no `spool` folder and no shared file left, the monitors and every disk are the same whether the JVM died before the operator's word or after. That is part of [noted-6](../recovery/noted-6-no-trace.md).

**Tests.** `RestoreTest.aNodeThatWasDeclaredGoneGetsAGapOnlyIfItsRemainsShowThatItRanOn`, and `lab/finds/run noted-23`.
