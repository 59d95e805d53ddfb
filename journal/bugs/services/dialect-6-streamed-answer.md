# dialect-6: the stream of a response does not come after its route

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** A route sent an `Ack` and answered with a stream, whose stage sent the `Release`. All 10 requests were reported as races, and `must not be preceded by` missed all 10. It shows on Pekko HTTP 1.3.0 and Akka HTTP 10.2.10. If the route waited for a timer first, every verdict was right.

**Cause.** Read from the code. The body runs in the connection's interpreter, which follows the handler's strand only through the callback of a future that completes later. `RequestHandling.end` reads a completed future inside the handler's own frame.

**Fix.** The connection's stream goes on after the handler's run, if the body is streamed or stages of the application's follow the route. A whole response of a plain handler needs no such record.

**Cost.** Two more records for each such request.

**Test.** The scenes `http` and `httpFlow` of `OrderIT`, and `lab/finds/run dialect-6`.
