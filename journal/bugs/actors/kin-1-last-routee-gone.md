# kin-1: a group router's dead letter does not follow its last routee's end

**Found by** the test of Akka and Scala 3.

**How it showed.** The only routee of a `Routers.group` sent `Closed` and stopped, so the next job became a dead letter. A listener's reaction was reported as not preceded by `Closed`, in 4 flows of 4. Sent straight to the routee, none was.

**Cause,** from reading: `Misses.behindRelay` keeps no past for the receptionist's listing that emptied the router.

It is open, and no fix has been tried. `lab/finds/run kin-1` shows it.
