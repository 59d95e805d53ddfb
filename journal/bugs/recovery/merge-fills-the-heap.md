# A returning monitor ran out of memory at each start (merge-fills-the-heap)

**Found by** a tester of the limits. The new merge had caused it.

**How it showed.** A lost monitor returned with 1,100 reports whose chains had about 1,000 events. It died 12 s after each start, and handed in none.

**Cause.** It unpacked 1,000 reports before it sent any.

**Fix.** Reports go back packed, as they are stored, half a megabyte at a time. Gaps, and reports that must be unpacked, are bounded by their keys and events.

**Cost.** The ledger has format 15, for the command that carries them.

**Test.** `lab/finds/run merge-fills-the-heap`.
