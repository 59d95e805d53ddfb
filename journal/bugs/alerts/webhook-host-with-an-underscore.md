# A webhook's host with an underscore was refused for a false reason

**Found by** a reading of the API.

**How it showed.** `http://chat_bridge:8080/hook` was "not an http or https URL".

**Cause.** `URI` gives no host for such a name, and one check covered both faults.

**Fix.** The refusal names the host. The JDK's client cannot call such a name, so it is still refused.

**Test.** `ReceiverTest.aHostThatCannotBeCalledIsBlamed`, seen failing.
