# A hook counted as placed once one of its methods matched

**Found by** reading `ClassWeaver`.

**How it showed.** With a gRPC whose `ServerCallImpl` has `close` but no `sendMessage`, the agent said nothing, though that node's responses would have no records.

**Cause.** A hook's list of methods meant "all of these" for some hooks, and "whichever this class or release has" for others. The weaver took the weaker meaning for all.

**Fix.** Each class must have each listed method. An entry can say that it is one of several names, is for one class, or is only in some releases (`MethodEntry`).
25 hooks needed such entries. They were found by listing each hook's methods in JDK 17, 21.0.2, a later 21 and 25, and in the tested frameworks and libraries.

**Cost.** A release that lacks one method of a hook is now a gap, and says which. A method that only some releases have can still be renamed unnoticed; for the JDK's, `RandomOrderIT` tries whatever reflection lists.

**Test.** `UnknownLibraryIT`, which now takes away one method of a hook that has two. It was seen failing.
