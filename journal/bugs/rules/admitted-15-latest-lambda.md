# admitted-15: a lambda beside a `pipeTo` hid Pekko's `Done`

**Found by** the test of the stated limits, admitted-15.

**How it showed.** After `states.getOrElseUpdate(k, Done)`, a piped `Done` of Pekko gave 10 false reports and 10 silent misses.

**Cause.** `Sends` guessed that a `pipe` sends what the method's latest lambda returns.

**Fix.** The guess is deleted. `Pipes` follows a lambda through the stack into the future that is made from it, and that future into the `pipe`.

**Cost.** A future that is piped only after a branch no longer shows its class to be a message, so the name stays in doubt.

**Test.** `SendsTest.aResultThatIsChangedOrNotPipedIsNone`, seen failing, and `lab/finds/run admitted-15`.
