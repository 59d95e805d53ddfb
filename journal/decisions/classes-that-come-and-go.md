# Which classes the agent's caches may keep loaded

**Problem.** The agent finds what it knows of a message by the word in the object's header. A word names a class only while that stays loaded, so the caches held every class.
An application that loads scripts [ran out of metaspace](../bugs/agent/classes-never-unloaded.md) after 6,500 of them.

| Option | For | Against |
|---|---|---|
| Clear the caches at some size, or each second | Short | Thousands of dead classes can still be held, and live ones are worked out again and again |
| Weak keys | No new idea | Most values name their class, by a field or a method, and so keep it |
| A `ClassValue` for each table | Right for constant tables | A plan's values name their table, so every old plan would live as long as the class |
| Hold only the class path's classes | Simple rule | Under Spring Boot or sbt no message would take the short path |
| **Hold the classes of the class path and of actor systems' loaders** | Usual applications keep the short path | A plug-in's messages take the general path |

Only the last was built, so the table has no figures.

Any other class holds one map of all tables' entries, through one `ClassValue`. It drops that map at its first use under a new plan.
A system with a new loader makes all caches let go of earlier applications' classes. One that still runs comes back as it is used, and is let go at the next deployment.
