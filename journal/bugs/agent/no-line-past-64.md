# Past 64 lines, a send had none (no-line-past-64)

**Found by** a tester, from the code. If one kind of actor sent one class from more than 64 lines, as a large handler does with its replies, the later ones showed only the sender's class. No verdict changed.

**Fix.** The limit is 1,024, and the manual states it. The lines are searched in turn, so only such an actor pays.

**Test.** `SourceLinesTest.eachOfManyLinesThatSendOneClassGetsOne`.
