# upload: causes end at `fileUpload` and `storeUploadedFile`

**Found by** a tester. **It is open.**

**How it shows.** A route waits for a permit, takes an upload, and tells an actor. For 7 of 8 correct flows, `must be caused by` is unchecked. `preceded by` and `through` are right, and every true race is reported.

**Cause.** These directives run the inner route inside a stream, behind the multipart parser, whose causes are unknown like those of any stage that is not listed.

**Why it is not fixed.** No answer is wrong. To follow that parser would be a new feature.

**Test.** `lab/finds/run upload`, which is marked `open`.
