# A rule could change the application (rule-changes-the-application)

**How it shows.** `never any sends Job(todo.poll(): "x")` was accepted, and took the item from the queue before the receiver saw it. The manual said that methods run, and warned only of slow ones.
Whoever may apply rules could so call any method with no parameter in every JVM of the fleet.

**Fix.** The owner of the JVM decides. A method runs if `HarmlessMethods` proves that it is harmless, or if the agent's option `methods` names it. Otherwise it is unreadable, which was already a gap.

| Option | Why not |
|---|---|
| No method runs without the option | The JDK's classes have only methods, and `order.id()` is how many people write a field. Most rules with parentheses would break for no gain |
| Go by the name: `get*`, `is*` | A guess. `getAndIncrement`, `Supplier.get` and `Future.get` all fit |
| Judge the declared type, in the compiler | A subclass may override a getter, and the monitors have no classes |
| Prove any method pure, by following its calls | Ditto's `getCorrelationId()` looks into a map, through interfaces. That needs the whole program, and a pure method may still be slow or take a lock |
| Read the field that a getter returns, and call nothing | Quicker, but wrong where another agent has woven the getter, as for lazy loading |

**What counts as a getter** was widened twice, by code that the project itself had: the workload's `carrier()` is an interface's default that returns a constant, and Scala compiles `def key = id` to a call of the accessor.
So a getter may box or cast, and may call another getter on `this`, which is again looked up in the object's own class.

**Immutable is not pure.** `Optional.toString()` and `List.of(x).hashCode()` run the content's code. Values that hold other objects therefore allow only a list of methods that look at their structure.

**Pure is not quick.** A test of the fix stalled a sender for 14 s with `toList()` of a Scala `Range`, and for 7 s with `toBigInteger()` of `1E+9999999`. The first left the list.
A big number's methods now run only if the number itself is short enough to be read.

**Cost.** The class files are read when a class and a method first meet under a plan, on the application's thread, as loading that class did. The path for each message is unchanged.

**Saying what to add.** A batch has only one value for "unreadable". A second would have changed the format and the engine's comparisons for the sake of a hint. So the agent tells the refused name with its catalog, the ledger keeps
the latest 200, and `status` adds those that fit a rule's error.

**Tests.** The find, `AllowedMethodsTest` and `ClasspathCheckTest`.
