# A Java connection's handler comes after its earlier requests

**Found by** a search of the libraries' bytecode for hooked methods that Scala's compiler has inlined.

**How it showed.** On Pekko HTTP 1.3.0, a request to `handleWithSyncHandler` or `handleWithAsyncHandler` of the Java API was an element of its connection's stream. So the connection ordered its requests.

**Cause.** Those methods hold copies of Scala's, whose hook then never fires.

**Fix.** `ServeFromJava` hooks the bodies that call the handler.

**Test.** The scenes `httpJavaSync`, `httpJavaAsync` and `httpJavaParallel` of `OrderIT`.
