# A renewal's test resumed TLS sessions

**How it showed.** `RenewalTest` failed in three of three runs of its whole module, and passed 14 times by itself. After the old authority was taken out, a follower heard nothing from the leader for 16 s, and had to rejoin.

**Wrong guesses.** Crowded cores, since the first two failures came on them. Then the [quick elections](../../decisions/quick-elections.md), which were new and keep more connections open. Then monitors that load the new certificate at different moments, but they share one folder, and read it at each handshake.

**Cause.** A resumed session shows the old certificate, so `MonitorTrust` turns Netty's cache of sessions off by a property. Netty reads that once. In a JVM whose earlier tests had no TLS, `NativeLibraries` had loaded Netty's TLS code first.
A log of the classes' initialisation showed it: Netty at 1.4 s, and `MonitorTrust` at 60 s. A monitor loads them in the other order. Why the same order of tests passed on earlier commits is not known.

**Fix.** Both set the property, through one method.
