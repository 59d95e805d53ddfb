# rules-1: a message class named `Product` matched every case class

**Found by** the tester of the rule language, rules-1.

**How it showed.** `Catalog sends Product(sku: s)` also matched `NotFound(sku)`, which gave 10 of 10 misses under one rule and 10 false reports under another.
A Java message named `Record` did the same.

**Cause.** A simple name was compared with every supertype, and the compiler makes each case class a `scala.Product`.

**Fix.** The supertypes that compilers and protobuf's generator add match only a name with a package. The rule is in `TypeNames.matches`, which the agent, the
class path check, the catalog and `rules test` all use.

**What is still open (rules-1b).** If the application has a class `Done` or `Failure`, that simple name also matches Pekko's class of the same name.
The agent meets classes one at a time, and cannot know that the application has one of its own.

| Option, on paper | Why not |
|---|---|
| Scan the class path in the agent | It delays the application, misses nested jars, and takes Guava's `Failure` for the application's, so that a rule on Pekko's would go blind |
| Stop matching the framework's class once a namesake has been seen | The answer would depend on the order of loading, and differ between nodes |
| Never match the framework's classes by simple name | It breaks every rule that names `Terminated` or `Done` |

What is left to try: the agent's process could scan the class path, and count only classes that share a package root with an actor's class.

**Cost.** A rule that meant `scala.Product` must say so.

**Test.** `ScalaApplicationTest.aSimpleNameNeverMeansWhatTheCompilerAdds`, seen failing, and `lab/finds/run rules-1`.
