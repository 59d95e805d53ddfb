# The manual said that the map leaves out an ask's reply

**Found by** a tester of 0.8.0.

**How it showed.** The reply had a row.

**Cause.** The sentence was wrong. The row is of use.

**Fix.** The sentence says when a reply counts.

**Test.** The find of this name.
