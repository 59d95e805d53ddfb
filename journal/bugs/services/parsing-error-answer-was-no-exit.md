# The answer to a malformed request was no exit (parsing-error)

**How it showed.** The application's handler of parsing errors told an actor, and made the answer. The client that acted on it was reported in 8 flows of 8.

**Cause.** As in [outside-2](outside-2-time-out-response.md), the connection records an exit for each response that no handler has made. But it had no call to record it for, since the parser had refused the request before its start.
On a connection that had served an earlier request, the exit had that request's time, and so fitted no entrance. The other direction was missing too: the handler did not come after the client's request.

**Fix.** The parser's refusal begins a call, and is an entrance. So is any later `ErrorInfo` that a server's stream makes, since a request can also be refused after its start.
The call of the handler itself lies in a class that the compiler numbers, and the handler is the application's, so neither is hooked.

**Tests.** `bad-request-first` and `-later` in `CallsIT`; `lab/finds/run parsing-error`.
