# The end of `Flux.zip` did not follow its source's end (zip-forgets-a-sources-end)

**Found by** a tester. A flux that is paced by zipping it with ticks gave ten false reports in ten flows. 0.8.0 has it too.

**Cause.** The hooks kept the pasts of elements only. Another source's thread can be the one that finds a source ended.

**Fix.** The end follows that of the source at which the loop stops. A failure, which had the same fault, follows the sources' failures.

**Tests.** `reactor-endOfZip` and `reactor-failureOfZip`, and the find.
