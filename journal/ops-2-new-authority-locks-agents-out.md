# ops-2: a new authority locked every agent out

**Found by** the tester of the operator's tools.

**How it showed.** The authority was changed by the manual's steps. The agents were cut off once the old one was taken out, and never got back in: `certificate_required`, until the monitors were restarted.

**Cause.** BoringSSL names the authorities of its start in each request for a certificate, and the JDK's client sends none that is not of those. Monitors ignore that list, and agents did not.
No test saw it, since all the tests' authorities had one name. [The fix of kept-8](kept-8-open-connections.md) made it show at once, and not at the next reconnection.

**Fix.** The ports for agents and monitors name no authority. That also lets in agents that are deployed already.

**Tests.** `MonitorTest.anAgentOfANewAuthorityGetsInWithNoRestart`, seen failing. **Cost.** None.

**Still open.** In two of three later runs of `lab/finds/run ops-2`, the ledger had no leader for 26 s once the old authority was out. That time was a gap, and every violation was reported. The script is expected to fail.
By the logs, the monitors' connections still had the old certificates and all ended within 3 s, and the ledger came back only by regrouping. Why it did not simply connect again is not known.
Left to try: have a monitor make its connections anew, one at a time, when its own certificate changes.
