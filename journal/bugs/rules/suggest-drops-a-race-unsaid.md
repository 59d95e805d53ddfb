# `suggest` dropped a race in silence

**Found by** a tester of 0.8.0.

**How it showed.** With names that have no Latin letter, it found no race and proposed nothing.

**Cause.** The rule's name became `-before-`, and a draft that did not compile was dropped.

**Fix.** Names keep any letter. A note tells of each draft that cannot be written or judged, and then no race is denied.

**Test.** The find of this name.
