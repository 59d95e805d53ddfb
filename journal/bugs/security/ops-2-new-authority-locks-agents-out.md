# ops-2: a new authority locked every agent out

**Found by** the examination of the operator's tools.

**How it showed.** The authority was changed by the manual's steps. The agents were cut off once the old one was taken out, and never got back in: `certificate_required`, until the monitors were restarted.

**Cause.** BoringSSL names the authorities of its start in each request for a certificate, and the JDK's client sends none that is not of those. Monitors ignore that list, and agents did not.
No test saw it, since all the tests' authorities had one name. [The fix of kept-8](kept-8-open-connections.md) made it show at once, and not at the next reconnection.

**Fix.** The ports for agents and monitors name no authority. That also lets in agents that are deployed already.

**Tests.** `MonitorTest.anAgentOfANewAuthorityGetsInWithNoRestart`, seen failing. **Cost.** None.

## The ledger then stopped for 26 s

**How it showed.** In two of three later runs of `lab/finds/run ops-2`, the ledger had no leader for 26 s once the old authority was out. That time was a gap, and every violation was reported.

| Cause | Fix |
|---|---|
| The ledger's connections kept the certificate that they were made with, so all were refused within 5 s. Ratis keeps a connection whose calls are refused | A monitor makes them anew when its certificate changes (`Renewal`). It first calls itself with the new one, so that a bad certificate, or one whose key has not been copied yet, costs no connection |
| Ratis has one TLS context for a whole life, so a new connection resumed its session, and showed the old certificate again. Only the new lives of a regrouping got out of that | The ledger's clients keep no sessions |

The first fix alone made it worse, with 35 s in the one run, which is how the second cause was found. Probably the runs that passed had elected a monitor with no session to resume.

**Test.** `RenewalTest`, seen failing without either fix.

**Cost.** Each connection of the ledger has a full handshake. The connections on the other ports still end when the old authority goes, and are made again at once.
