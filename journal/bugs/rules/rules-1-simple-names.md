# rules-1: a message class named `Product` matched every case class

**Found by** the examination of the rule language, rules-1.

**How it showed.** `Catalog sends Product(sku: s)` also matched `NotFound(sku)`, which gave 10 of 10 misses under one rule and 10 false reports under another.
A Java message named `Record` did the same.

**Cause.** A simple name was compared with every supertype, and the compiler makes each case class a `scala.Product`.

**Fix.** The supertypes that compilers and protobuf's generator add match only a name with a package. The rule is in `TypeNames.matches`, which the agent, the
class path check, the catalog and `rules test` all use.

**rules-1b.** If the application had a class `Done` or `Failure`, that simple name also matched Pekko's class of the same name: 10 false reports of 10.
The agent meets classes one at a time, and could not know that the application has one of its own.

Now the agent's keeper thread lists the class path while the agent's process starts, and looks each plan's names up before it takes the plan up. `OwnClasses` counts a class as the application's if some class
under its root package uses the framework, so Guava's `Failure` hides nothing. `rules check --classpath` uses the same code, and `rules test` takes the file's types for the application.

| Option | Why not |
|---|---|
| Scan when the plan comes | Built first. It put 200 to 290 ms before the first actor system, on 74 jars. With the list made earlier, 23 to 89 ms are left |
| Scan in the agent's process | It runs on the same cores with a slower compiler, and cannot see the application's class loader |
| Stop matching the framework's class once a namesake has been seen | The answer would depend on the order of loading, and differ between nodes |
| Never match the framework's classes by simple name | It breaks every rule that names `Terminated` or `Done` |

A library that is built on Pekko counts as the application. Jars inside jars are not read, nor more than 50,000 files of a folder; a name then means both classes, as before.
The list takes about 115 ms of one core at each start, and 4 bytes a class. The tests are `NamesIT` and `RuleTestsTest`, both seen failing, `OwnClassesTest`, and `lab/finds/run rules-1b`.

**Cost.** A rule that meant `scala.Product` must say so.

**Test.** `ScalaApplicationTest.aSimpleNameNeverMeansWhatTheCompilerAdds`, seen failing, and `lab/finds/run rules-1`.
