# With `link-hosts`, a response lost its caller as a cause (bridge-15)

**Found by** the test of the connectors. A server answered from a timer's step. The caller's `caused by` was then reported in 20 flows of 20, and held without the option.

**Cause.** `Call.beginRead` gave a later callback either the linked headers or the request as its cause.

**Fix.** It gives both, for one more record in each such callback.

**Test.** `CallsIT`: `grpc-lateAnswer`.
