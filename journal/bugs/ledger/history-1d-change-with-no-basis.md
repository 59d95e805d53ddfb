# A delayed change with no basis undid a later one (history-1d)

**How it shows.** A `POST` with no `Causeline-Basis` waits in a proxy, and arrives after a later change of the same rules was acknowledged. It is carried out.

**Cause.** Its bytes and its time of arrival are those of a new request, so only its sender can say how old it is. The header was optional for the sake of older clients.

**Fix.** A change with no header gets 428, and a message that says where to get the number. The header may now be that one number, so that a call with curl stays one line.
A client that repeats its requests still sends all three.

**Deleted:** `ArrivalPort`, which watched Jetty's sockets to date each request that had no header, and the monitor's watch for its own pauses, which served the same requests.

**Tests.** The find now holds back one request with the header and one without. The harness asks for the basis before each change. If the monitor gives none, it sends the change all the same, so that it still meets the fault.
The finds that hold a change inside a monitor (history-1a to -1c, clients-3) take a fresh basis before the fault. `LateRequestTest` is the quick test.
