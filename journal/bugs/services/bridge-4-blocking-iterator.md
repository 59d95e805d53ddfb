# What a blocking gRPC stub returned did not follow the response (bridge-4)

**Found by** the test of the connectors. All 60 verdicts behind a streaming method's iterator were wrong, and the reports named no assumption.

**Cause.** The agent took it that a blocking stub's caller runs the callbacks. The iterator's do not: they pass messages by a queue. `BlockingClientCall` has one too, and lost the order if another step had run the callback.

**Fix.** `QueuedAnswers` mirrors both queues. Whoever takes a message, or finds the call ended, receives it from that callback. Only a blocking unary call still reads in its caller's step.

**Cost.** One record for each message that is taken.

**Tests.** `CallsIT`: `grpc-iterator` and `grpc-shared`.
