# `suggest` said ALWAYS of a broken rule

**Found by** a tester of 0.8.0.

**How it showed.** The last 3 of 21 orders shipped unpaid. They were suspects, and the rule was ranked ALWAYS.

**Cause.** Only violations overruled the rank.

**Fix.** A suspect in the later time makes it an EXCEPTION, with that suspect as its example. One in the mined time does not, since a flow that began before it looks violated there.

**Test.** The find of this name.
