# dialect-7: a Pekko HTTP server has no entrance for a cancelled response

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** A client read one chunk, paid and cancelled. The server released in `watchTermination`. Over HTTP/1.1 and HTTP/2 that gave 20 false reports of 20, which assume `no outside order`, and 20 silent misses. It also shows with Pekko's pool, the JDK's client and Pekko gRPC 1.1.1.

**Cause.** Not yet proved. `HttpConnection` records nothing where the server finds its connection closed or its stream reset. The chain has no entrance.

**State.** Open. `lab/finds/run dialect-7` shows it.
