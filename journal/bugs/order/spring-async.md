# Causes end at a Spring `@Async` method (spring-async)

**Found by** a tester. **It is open,** and `lab/finds/run spring-async` is expected to fail.

**How it showed.** All 64 verdicts of `caused by` and `must cause` across such a method are unchecked. `preceded by` is right, and nothing is wrong.

**Cause.** Spring's task holds a reflective call, and no function of the application's. So it cannot be told from a library's loop that does anybody's work, and is [an unknown library's task](../../../docs/recording.md#threads-and-waits).

**Why it stays.** To follow it takes hooks for Spring, which is a new library. Nothing was tried.
