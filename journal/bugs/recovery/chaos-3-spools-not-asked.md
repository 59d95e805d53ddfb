# After a power loss, records count as lost that the spools still hold

The test of the whole cluster under faults found chaos-3. After all five monitors lost power, 76 and 64 of 200 violations had no report, although both JVMs ran on. **It is still open.**

By the code, `Intake.request` refuses any slice that is over 20 s behind `checkedThrough`. With that limit removed the script passed once, which proves nothing, since it fails only in some runs.

A simulation emptied four monitors' logs and kept all five down for a while. With seed 1, outages of 40 and 60 s gave gaps for records that "did not arrive", and those of 10, 30, 35, 45 and 50 s gave none.
The results were the same with the limit and without it, so the removal was not kept.

So there is a second cause. Without the limit, the fetcher gave up 11 times in those two runs, each time for a live node that its intake had called beyond its spool. The spool had every batch.
That answer came from the last line of `SpoolCursor.prospect`, which calls a slice lost once an earlier one has been asked for. Neither expiry at the asker nor its patience played a part. Why the resent pieces had not reached the asker is not known.
