# Two different sends were called a retry

**Found by** a tester of 0.8.0.

**How it showed.** The second of two timers' messages had the note "sent again".

**Cause.** They were equal in the fields that happen to be recorded.

**Fix.** The note says just that, and leaves the conclusion to the reader.

**Test.** `OutlineTest`, and the find of this name.
