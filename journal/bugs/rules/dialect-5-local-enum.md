# dialect-5: a case of a local Scala 3 enum never matches

**Found by** the test of ordinary programs on Akka, Pekko and Scala 3.

**How it showed.** `never Dock receives Open` missed 5 violations of 5, with no gap. A case of an enum inside a trait or class was unreadable, both as a type and in a field.

**Cause.** Read from the code. `Constants` takes the companion's name to be the enum's with a dollar sign, but that of `Main$Order$1` is `Main$Order$3$`. It also lists only static fields, which the companion of an enum in a trait or class lacks.

**State.** Open. `lab/finds/run dialect-5` shows it.
