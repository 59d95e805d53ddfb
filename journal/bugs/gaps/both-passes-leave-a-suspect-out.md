# Two passes each left a suspect to the other (G3)

**Found by** the property test, as seed 11160800001189.

**How it showed.** On a slow network, a violation beside a lost node had its gap and no suspect.

**Cause.** The first pass and a late pass finished the trigger in one turn. The first made the suspect, so the late pass took it for shown. The collector then saw that the late pass was done with the trigger, and dropped the first's suspect as outdated.

**Fix.** A late pass notes the suspects that it leaves to the first, and the collector keeps those.

**Cost.** A late pass computes the id of each suspect that it does not make again. That was not timed.

**Test.** That seed in `EngineAgreesWithVerifierTest.onViolationsThatOnceHadNoSuspect`. It failed before.
