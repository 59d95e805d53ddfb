# `sends Object` matched an actor's traffic with its journal (rules-12)

Found by the examination of the rules. `must cause Account sends Object` was held for an actor that only persisted, and its negation was reported for `WriteMessages`.

**Cause.** Whatever was sent while an actor ran was recorded under its own class, the framework's inner messages too.

**Fix.** Messages of persistence, of the restart supervisor and of streams' machinery are recorded as the built-in `(request)`, which keeps their order and fits no pattern. The test then
showed two more: the notice of an unhandled message, which made a rule that an actor must answer hold just when it did not, and the plain value of a `pipeToSelf`.

**Test.** `NotesIT.anActorsTrafficWithItsJournalIsNoSendOfItsOwn`.

**Cost.** No rule can name those sends any more.

`any sends Object` also matched what the framework's own services send, such as the receptionist's answers. Rules may name those, so they keep their classes. In the framework's own actors, its own messages now match
no supertype of Java's or Scala's. The test is `NamesIT`, seen failing.
