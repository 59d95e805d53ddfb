# `unmonitored calls` doubted calls that are direct

**Found by** a tester of 0.8.0.

**How it showed.** Both JVMs had the agent, and the only call was stamped both ways. Ten violations were suspects, and reports without the declaration.

**Cause.** At first, the further entrances of a linked response were taken for calls with no stamp. After unmonitored-gateway-gives-false-reports every call was doubted, because a stamp may have been passed on.

**Fix.** Each end of a linked call records a code of the server's address: the client the one that it called, and the server its own end of the accepted connection. Every read of that call also names the write in the other end's stamp, later parts too. The engine looks that write up, and the call is direct if the two codes are equal.

| Option | Why it was not taken |
|---|---|
| Trust the `Host` header | A gateway may keep it |
| Put the address into the stamp | 0.8.0's servers refuse a stamp of any other length, so a mixed fleet would lose its links. Signing the address would unlink every call that passes a proxy |
| Compare with the address that the server has bound | A sidecar at `127.0.0.1:8080` would pass for a server that listens on all addresses at 8080 |
| Resolve names in the agent | That blocks the application's thread, and the answer need not be the one that the client got |
| Compare the client's own end of the socket with the server's view of it | That would also work through names and a service's address. But the request's record is made before there is a socket, so it needs a later record and a wait for it |

A loopback address is coded with the boot's id and the network namespace, so two sidecars on different machines do not fit. A client with a proxy, another transport or an overridden authority records no address.

**Test.** `DirectCallsTest`, the claims of `CallsIT` that say "follows only direct calls", and the find of this name.

**Cost.** A write has one more field, which is 0 but for a linked call to an address. Older agents lack it, and their calls stay doubted. Such a rule asks one more round of questions for each call in a violation's past. A gRPC call that waited for its channel has a second exit.

**What is left (calls-by-name-are-doubted).** A call to a host's name, or to Pekko HTTP's server with HTTP/2 enabled, is still doubted. That server runs its handler in a task, away from the connection. The last option above is the way to mend both.
