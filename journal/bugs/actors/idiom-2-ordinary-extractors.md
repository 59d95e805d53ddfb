# idiom-2: ordinary extractors put every rule on a send under a gap

**Found by** the test of [envelope-made's fix](envelope-made.md), which caused it.

**How it showed.** With a long expression for the id, a custom `unapply`, a `ClassTag`, `Function.unlift` or `andThen`, each cold shard gave a gap. None of 10 unrelated violations was reported.

**Cause.** Where the walk could not follow an extractor, it took any message to be inside. We had guessed that this would be rare, and that such extractors mostly decode. In fact they mostly leave the command whole.

**Fix.** That default is undone. Where the walk finds no exact class, the agent goes by the fields of known envelopes, as it did before. Its budget of calls is now for each depth, so that the id does not use it up.
Teaching the walk each idiom was not tried: a lambda has no class file, so the next idiom would lose reports again.

**What is open (envelope-opaque).** A message that such code takes out of a buffered envelope can get its gap only when it is unwrapped.

| Considered later, and not built | Why not |
|---|---|
| Follow a lambda by the method that its `SerializedLambda` names | It would pass the open test, but a decoder, reflection or a Java lambda that is not serializable would stay as they are |
| Hold verdicts back while such a message is buffered, and give the gap only if it stays for seconds | That is sound. But a slow start would again lose the reports of every rule on a send, where the command stays whole |

**Tests.** `SideDoorsIT` buffers a command that a function value leaves whole, and counts the stand-ins of every rule. Also `lab/finds/run idiom-2`.
