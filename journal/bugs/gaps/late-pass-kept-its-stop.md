# A partition stopped for good after late checking (seed-166010001265)

**How it showed.** In one of 8,000 cases of the property test, `checkedThrough` stood still to the end, and later violations had neither a report nor a gap.

**Cause.** A late pass has a slice at which it waits for records that may still come. A node that was frozen returns with one batch for all
that time, so those slices come as one empty run. The late pass took the run, was past its stop, had caught up, and took the first pass's place.
It kept the stop, and so never asked for another slice.

**Fix.** It loses the stop when it takes over. `RareCasesTest` has the seed.

The first guess was a slice that could not be sealed. The slices' owner showed that nobody had asked for it.
