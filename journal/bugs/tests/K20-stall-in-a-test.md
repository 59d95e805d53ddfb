# K20: `RollingIT` waited for ever

**Found in** two runs of the agent's matrix, both on Pekko 1.7.0 with JDK 25. The second was in a test of quarantines. The first left no record of where it was.

**Cause.** The fault was the test's. It makes Artery forget a quarantine after 2 s. The same sweep removes an association that has no handshake yet and has been unused for that long, and its messages go to dead letters.
A sender that is held up for 2 s in its first handshake, as on crowded cores, thus loses the note that the receiver waits for.

With no agent, a pause of 3.5 s in the sender's first handshake gave that hang in 3 of 3 runs, and Pekko's log named the removal. A pause of the receiver alone did not, since the sender goes on retrying.

**Fix.** Those tests first complete a handshake, and ask again until they have one. The same pause then gave no hang in 3 runs. What they assert is unchanged.

Nothing shows that the two stalls had this cause, but it is the only one that could be made to happen. Our earlier guesses were a half-closed connection and JDK 25's fork-join pool.

**Cost.** None.
