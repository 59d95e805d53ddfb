# An application read the agent's manifest for its own (jvm-6)

**Found by** the test of the agent inside real JVMs.

**How it showed.** A program's version was 4.2.0 with no agent, and null with it.

**Cause.** `Boot-Class-Path` puts the jar ahead of the application's, for resources as well as classes.

**Fix.** `BootResources` takes the jar off the bootstrap loader's list for resources. The JVM has its own list for classes.
Three other ways were ruled out by reading. Appending the jar at run time makes the JVM print a warning about class sharing. A second jar with no manifest needs a folder to write to, or two files to deploy. A hook on the look-up would hide the manifests of other jars on that path too.

**Tests.** `FootprintIT`'s first test. It passed on JDK 17, 21.0.2, 21.0.10 and 25.

**Cost.** The agent opens `jdk.internal.loader` to the boot class path, and relies on two of its fields. On a JDK without them it declines, and says so.
