# A webhook's success counted as a failure, because of its body

**Found by** the test of the libraries.

**How it showed.** A 200 whose body did not end, or a 204 that announced one, was posted again and again, and all later news waited behind it.

**Cause.** `Receiver` took the status from the whole exchange.

**Fix.** It takes it from the headers, and reads the body for at most a second. The JDK's client hides such a 204 behind a failure of its own, which is taken for that status.

**Test.** `ReceiverTest.aSuccessCountsWhateverBecomesOfItsBody`, seen failing.
