# kin-1: a group router's dead letter does not follow its last routee's end

**Found by** the test of Akka and Scala 3.

**How it showed.** The only routee of a `Routers.group` sent `Closed` and stopped, so the next job became a dead letter. A listener's reaction was reported as not preceded by `Closed`, in 4 flows of 4. Sent straight to the routee, none was.

**Cause,** from reading: `Misses.behindRelay` keeps no past for the receptionist's listing that emptied the router.

**Fix.** A dead letter of a group router, a topic or a mediator comes after an unknown past. Its causes stay exact.
We did not keep the listings and death notices: a mediator hears of remote ends by gossip, and following every notice would order one path's end before another's letter.
That alone passed the first test and failed the script: a group router's notice still had the stamp of the lost message, so no listener came after the dead letter. It now has the letter's.

**Cost.** A race behind such a letter is a suspect and no report, even if the relay never had a recipient.

**Test.** `SideDoorsIT.aRouterWithNoRouteeMayHaveHeardOfAnyEnd`; `lab/finds/run kin-1`.
