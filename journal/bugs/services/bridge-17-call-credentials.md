# A gRPC request did not follow its credentials (bridge-17)

**Found by** the test of the connectors. Credentials asked an actor for a token, and all 20 flows that rested on its answer were falsely reported.

**Cause.** The exit was recorded and signed in `start`, but the request leaves only when the credentials are applied.

**Fix.** If whoever applies them has a past, that is another exit, after both, and the header is signed anew. The call is found by its `Metadata`, since each attempt has its own copy of the options.
The response answers both exits. Otherwise the first would fit every later request, and make suspects.

**Cost.** One field in each `Metadata`, and about four records for each call that waits so.

**Test.** `CallsIT`: `grpc-credentials`.
