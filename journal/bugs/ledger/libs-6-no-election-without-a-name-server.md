# libs-6: with no name server, the leader's death stopped the cluster

**Found by** the test of the libraries' failures.

**How it showed.** While the name servers were silent, the leader was killed. The other four elected nobody until DNS returned, and 79 of 95 violations had neither a report nor a gap in time.

**Cause.** A follower connects to the other followers only for an election. gRPC then looked their names up, and the JVM keeps an answer for 2 s.

**Fix.** `KnownAddresses` keeps each monitor's last address. It still looks the name up for each connection, but goes by the last answer if none comes within 50 ms.
gRPC uses it through `KnownNames`, and `PeerNetwork` directly. `PeerCalls` no longer looks a name up on its caller's thread.

Java does not tell a name that is gone from a server that is silent. So an absent monitor keeps its address, which Kubernetes may give to another monitor. It loses that address as soon as the other's name leads there.

A longer life for the JVM's answers would slow the finding of a monitor that has moved. Its setting for stale answers needs JDK 21.

**Cost.** A thread for each look-up. A monitor that starts, and an agent that must connect again, still need a name server.

**Tests.** `KnownAddressesTest`. Only `lab/finds/run libs-6` shows the election.
