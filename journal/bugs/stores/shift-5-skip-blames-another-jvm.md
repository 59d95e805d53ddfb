# After time was put aside, gaps blamed a JVM that did not exist (shift-5)

**Found by** the examination of the operator's tools, shift-5.

**How it showed.** The only JVM had its agent. The monitors were stopped for 20 s, and put that time aside. For 10 s after their return, gaps said that a JVM that is not monitored may share the journal. Late checking then held all those triggers.

**Cause.** The pass that skips has not seen that time's writes, so their recoveries look like those of [another JVM's writes](K5-writer-with-no-agent.md). So do recoveries of writes whose records were lost.

**Fix.** The reason. While a pass lacks any time or records, it says that the write was put aside or lost, or made by a JVM with no agent.

**What stays.** The doubt itself, until that time is checked late. Nothing can tell the two writers apart before then, and to drop the doubt would give false reports if there is such a JVM.

**Tests.** `UnmonitoredWriterTest.aWriteThatWasSkippedIsNotBlamedOnAnotherJvm` and `lab/finds/run shift-5`.

**Cost.** After any loss that was not made good, a real writer with no agent gets the wider reason too.
