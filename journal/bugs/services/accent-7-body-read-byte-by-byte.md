# accent-7: a body that is read byte by byte has no entrance before its end

**Found by** the test of ordinary programs.

**How it showed.** A caller of `HttpURLConnection` acted on a byte of a streamed body. That gave 5 false reports of 5, and as many silent misses.

**Cause.** The hook skipped reads of one byte, to spare a record for each.

**Fix.** Such a read's entrance is put off until the reader sends or waits, or its step ends. So one record stands for all the bytes since it last did.

**Tests.** The scenes `urlByBytes` of `CallsIT`, and `lab/finds/run accent-7`.
