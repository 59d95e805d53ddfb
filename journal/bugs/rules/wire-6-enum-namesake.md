# wire-6: if your `Done` is a case of a Scala 3 enum, a rule's `Done` also matches the framework's

**Found by** the test of the agent and its connectors in ordinary applications.

**How it showed.** 5 false reports of 5, with no assumption, and 5 silent misses. The agent printed no warning. With a `case object Done`, every verdict was right.

**Cause,** not yet proved. `ClassPath.namesakesFor` looks only for classes, and a case with no parameters has none of its own.

**Fix.** `OwnClasses` also looks among the constants of enums' companions. Such a case is a message if its enum is.

**Cost.** On Scala 3, each new name in the rules has the agent's own thread read the companions that have an anonymous class. A mere text `"Done"` in an enum's companion puts that name in doubt.

**Test.** `OwnClassesTest.aCaseOfAScala3EnumIsFoundThoughItHasNoClass`, seen failing; `lab/finds/run wire-6`.
