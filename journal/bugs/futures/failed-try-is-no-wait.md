# More failed tries ordered nothing (failed-try-is-no-wait)

**Found by** a tester of [the first fix](failed-try-is-no-look.md). Guava's futures, a subclass of `CompletableFuture`, and a helper that returns the answer each gave ten false reports in ten flows.

**Cause.** Calls were marked by the class that they name, and only if the very next instruction tested or stored the answer.

**Fix.** Calls are marked by their method alone, and the object is looked at when the try fails. An answer that a named method returns is followed up the stack: each caller's class file shows, by the line, what it does with that call (`TryAnswers`).
The first fix had given that up, since the woven code's offsets differ from the file's. Its lines do not. If one line both heeds and ignores the same method, the past is unknown.

An answer that a lambda returns, or that is passed as an argument, still counts as ignored.

**Tests.** `look-tooLate-*` in `LibrariesIT`, and the find.

**Cost.** A walk of the stack for each failed try whose answer is returned, on a future that has a past.
