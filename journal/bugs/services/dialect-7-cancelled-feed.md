# dialect-7: a Pekko HTTP server has no entrance for a cancelled response

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** A client read one chunk, paid and cancelled. The server released in `watchTermination`. Over HTTP/1.1 and HTTP/2 that gave 20 false reports of 20, which assume `no outside order`, and 20 silent misses. It also shows with Pekko's pool, the JDK's client and Pekko gRPC 1.1.1.

**Cause.** Only what flows with a body was recorded, and a cancellation flows against it. Neither end had a record, so the missing link was taken for no order.

**Fix.** Whoever cancels a body before its end makes an exit: in Pekko HTTP, in a subscriber or an input stream of the JDK's client, and in a chunked body of `HttpURLConnection`. Pekko HTTP makes an entrance when it cancels the source of a body that it has not sent whole.
The exit is made by the canceller, and not by the connection: a pool's actor comes after all its callers. The entrance is at `SubSink.cancelSubstream`, since a connection that stops passes the inlet by.

**Cost.** A cancelled body is an exit that no response answers, so later verdicts that it may decide are suspects. Each asynchronous callback of a stream has one more field.

**Test.** `CancelledBodyScenes` in `CallsIT`: five clients against both versions of the server. `lab/finds/run dialect-7`.

**Wrong guess.** `ChunkedInputStream.close` was expected to set its `error` flag. On JDK 17 it does not, and the test showed that.

**Not tried.** A client that aborts its whole connection's stream, Play's streaming client, and a URL's body of a fixed length.
