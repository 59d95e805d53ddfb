# admitted-14: in a Spring Boot jar, the application's `Done` also matched Pekko's

**Found by** the test of the stated limits, admitted-14.

**How it showed.** With the messages in `BOOT-INF/lib`, 10 of 10 correct flows were reported, and 10 of 10 violations were missed.

**Cause.** The agent passed over every address of the class loader that is no file, and took the classes that it had not seen for absent.

**Fix.** It reads `jar:` addresses too, through the launcher's own handler, which lists an inner jar from its directory.

**Considered and dropped.** Reading each inner jar as a stream would inflate every library before the first actor system may start. The JDK's zip file system would copy each into the application's heap.

**Cost.** The inner jars are listed at the start, as plain ones are.

**Test.** `ClassPathTest.aJarThatOnlyItsLoaderCanOpenIsRead`, seen failing, and `lab/finds/run admitted-14`.
