# method-reference-gives-the-callers-kind: a set-up that was a method reference gave the kind of the class that named it

**Found by** a tester.

**How it showed.** With `Behaviors.setup(Payment::start)` in the spawning class, `Payment` matched nothing, and 10 of 10 flows were reported.

**Cause.** A function was credited to the class in its lambda's name.

**Fix.** A set-up that refers to another class's method has that class as its author. A handler that is such a reference is still credited to the class that builds the behavior, since handlers are often borrowed.

**Tests.** `RollCallIT`, and `lab/finds/run method-reference-gives-the-callers-kind`.

**Cost.** None that a message pays.
