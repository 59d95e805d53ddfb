# Reading a field without running the application

## The problem

A rule reads a message's fields by reflection, because a method may block, throw or change state. But a stored field is
not always the value that its author means. On Scala and protobuf messages, 0.1.0 gave:

| Field | Read as | Result |
|---|---|---|
| `lazy val kg`, not yet computed | 0 | A silent miss; with a `String`, a false report |
| `slot._1` of an `(Int, Int)` | null, from the generic field that the specialized class leaves unset | A silent miss |
| `uint32` of 0xF0000000 | -268435456 | A wrong comparison |
| 2^64-1, against its own text | A number and a text | A false report |

There are two more of the kind: a constructor's parameter that is set to null
once a lazy val has used it, and a trait's private field that hides the class's own of the same name.

## What was chosen

**Lazy vals.** Calling the accessor always gives the value, but runs application code at a time when the application might not have.
Scala 2 marks each computed lazy val in a bitmap, and only bytecode says which bit is whose. The order of the fields looked like a
shortcut, but reflection does not promise it. So any content other than zero or null is the value, and zero or null counts only when
every bit is set. That leaves a computed zero unreadable while a sibling is not computed. Scala 3.3 has a marker object for each state.

**Names of constants.** `toString` can be overridden, and `Enumeration`'s calls the application's methods by reflection. The name comes
from the class, or from the field that holds the constant. Decoding the binary name would be wrong for `Status$attached$`, where
`$at` also spells `@`; the class's simple name has no such doubt.

**Value classes.** The compiler erases `id: ShipmentId` to a `String`, and leaves the name of the content only in its own metadata. Taking any unknown
name after a plain value for the content would read `id.length` as the id. Only `value` is taken so, and the check says what to write for the rest.

**Wide numbers.** A number and its text had different key codes, so one had to change. Text kept its code and its keyed hash, since
20-digit ids are usually text, and old and new agents must join them during an upgrade.

**Times** are milliseconds. ISO text reads better in a report, but `00:00:00.5Z` sorts before `00:00:00Z`, and text has no arithmetic.

**Modules.** The agent opens an application's package to itself when a rule first needs it. It does not open the JDK, whose
fields include caches such as `String.hash`.

## Patterns that cannot match

The check once warned of an unknown kind. Every entity type got that warning too, so a misspelt one looked the same as a right one.
It now reads bytecode for the texts that could be entity types, and for helpers that wrap a behavior, and refuses the rest. Both are
inferences, so each refusal has a way round it in the rule itself: quotes for a kind, and a qualified name for an event.

Giving a wrapped behavior its inner author's kind was the other option. Before its set-up has run, a wrapper looks the same as a
parent that holds a factory for its children, and the change would rename kinds that rules already use.

The check and the agent follow a path separately, one through class files and one through objects. `ScalaApplicationTest` compiles one
application with Scala 2 and 3, and requires for each field that the check accepts the literal that the agent reads.
