# stamp-in-grpc-trailers: the application saw the stamp in a failure of gRPC

**Found by** a tester.

**How it showed.** A Pekko server answered grpc-java with headers alone, as Pekko gRPC does for an error. The stamp was in `getTrailers` of 10 failures of 10, and a gateway passed it on to a caller with no agent. The response was not linked.

**Cause.** The stamp was taken out only in `headersRead`. For such a response grpc-java calls only `closed`.

**Fix.** `closed` takes it too, and links the response if nothing was sent after the stamp. That alone was not enough: where an answer is no gRPC at all, such as a 404, the transport prints all headers into the failure's *message*. So the stamp is now taken out as the transport receives the headers, before tracers and retries see them too.

**Tests.** `TrailersIT` has the three kinds of answer, and `lab/finds/run stamp-in-grpc-trailers`.

**Cost.** One more look-up of a header for each call.
