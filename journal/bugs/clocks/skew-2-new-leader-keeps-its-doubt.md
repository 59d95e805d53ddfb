# A new leader keeps its doubt of the time for many minutes (skew-2)

**Found by** a reading of `ClusterClock`, and a run with a slewed leader that is killed.

**How it showed.** The leader's clock was slewed by 500 parts in a million for 5 s. It was killed, and two others were paused for 6 s. Half a minute after all were back, each still stated an error of about 1.1 s.
A new JVM's 20 violations got no report, only `clock-wrong` gaps. At 5,000 parts in a million, a JVM that had run throughout fared the same. With no slew all 20 were reported.

**Cause.** After any slew, `ClusterClock.age` widens a follower's interval by one part in 6 while it hears no leader, up to 1.7 s. Once it leads, that shrinks by only 1 ms a second.
Every monitor and agent inherits the error, and `Decoder.isMisdated` drops each batch that states over 500 ms.

**Fix.** A leader's doubt ends 2 s after it took over. It says how far the new time may be from the old leader's, which matters only until all follow the new one. An agent whose own count disagrees states that as a jump.
To drop it at once would leave the batches of the take-over with too small an error, if their monitor had not yet heard the new leader.

**Tests.** `ClusterClockTest.aNewLeaderSoonDropsTheDoubtThatASlewHasLeft`, and `lab/finds/run skew-2`.

**Cost.** None. The time with no leader, and those 2 s, can still be a `clock-wrong` gap.
