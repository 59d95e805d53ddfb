# Finding an actor gone

**The problem.** The framework can tell an application that an actor has ended without any message from that actor: an ask fails at once, a look-up finds nobody, a name is free, a letter is dead.
0.5.0 [treated each way apart](../bugs/actors/mix-1-actor-found-gone.md), and seven finds gave wrong answers with no fault.

| Find | Before | Cause | After |
|---|---|---|---|
| trial-1 | 6 of 20 keys had a false report and a silent miss | An end that `isTerminated` saw lay on the thread until its next `Future.failed` | 0 wrong in 40 verdicts |
| trial-2 | 30 wrong in 40 | The end was the future's completion, and a completion is a cause | 0 in 40 |
| trial-3 | 20 in 20 | A path was looked up as written, with its `..`. A reference read from text has no cell | 0 in 20 |
| mix-2b, gone-3a | 20 and 30 false reports | A dead letter had only its send before it | 0 in 20, 0 in 30 |
| mix-1b, gone-3b | Both failed | The agent had forgotten the name, or had only hashes to try a wildcard on | 0 in 1, 0 in 10; see [free names](free-names.md) |

None of these verdicts is under a gap.

## One record

Whoever finds an actor gone writes a wait whose cause is that actor's end. A wait orders and causes nothing, and the engine had it already. `Gone` says which end, and there are three finders.

| Finder | Where the wait lies |
|---|---|
| The application: `child`, `children`, a spawn with a name, Java's `isTerminated` | In its own step or strand |
| A refused ask, an empty `ActorIdentity` | On a strand that receives the request and sends the answer. An answer that nobody reads orders nothing |
| A dead letter | On the letter's own strand, just before it. Listeners receive the dead letter, and no longer the lost send |

Nothing is kept on a thread. An ask's hook has the target and the future in one call. A selection notes its latest step in the frame of its own transport, so the step that failed is known,
and `..` and a gone ancestor need no code of their own. An actor's stop is recorded before its message adapters end, so that they can stand for it.

## Options

| For | Option | Result |
|---|---|---|
| Dead letters | Pass the letter through a strand that waits | Tried for 0.5.0, and undone: 16 false links in `lab/check pekko-reference`, since the strand passed for the sender |
| | Put the end in the dead letter's unused `previous` | A trial of 95 lines gave the right verdicts with no further record. But `previous` means one's own order everywhere else, so the decoder, the linker and the walks each needed an exception. It holds one end, where a pool or a wildcard has many |
| | **A wait before the dead letter** | One more record for a letter to a stopped actor, and no change to linking |
| Refused asks | A flag on `Completion` that says "no cause" | Not built. Callbacks, reads, folds and pipes each copy or join completions, and one that forgot the flag would bring trial-2 back |
| | **An answering strand** | Two records for each refusal |
| Chains | Show a death notice from the end to the finder | No new kind of link, but no such notice was sent |
| | **A `found-gone` link** | From the stop to the finder's next event. The wait itself is not shown |

## Wrong guesses

- The first version marked every such wait as a fold's, so that `through` would pass the framework's strands. But a send with no record names the latest record, which can be that wait.
  So a path could pass an actor that the rule does not name. This was seen by reading, and a relay's waits now have marks of their own. `FoundGoneTest` has the case.
- A spawn first looked for a predecessor with the new actor's own uid, and found none. Two older scenes of `OrderIT` caught that.
- A scene with `actorSelection("/user/wild-?")` failed, and passes with the same wildcard in an `ActorPath`. We take it that Pekko reads the text as a URI, in which `?` begins a query.

## A second trial

36 more ways were tried, with 346 verdicts, and again after 20,000 other ends. Actors that were still stopping, reused names and two systems of one name were right. Five ways were wrong.

| Way | Cause | Now |
|---|---|---|
| `isTerminated` on a reference read from text | No hook, nor on a message adapter | Hooked (gone-8) |
| `children`, outside the actor's own turn | Only the actor may touch its list of ends | It counts as the wildcard `*` (gone-8) |
| A look-up that fails at an ancestor | It came after that ancestor alone, which `through` does not pass | It also finds the actor gone that it sought (gone-9) |
| A `DeadLetter` that the application makes | It was put after the end of a recipient that nobody had tried | It finds nobody gone |
| The rest of a typed stash, when its actor stops while unstashing | The letters are made before the actor's end | They come after its last step (gone-10) |

There is no stop yet for a `found-gone` link to start from in that last case. An unknown past would put other keys under gaps in a healthy run, and a stop recorded early would come before what `PostStop` sends.
Neither was built. The actor sends `(completions)`, and the letter's strand waits for that: it orders, causes nothing, and passes every `through`. A chain along that path shows the built-in message.
The find now has 0 wrong in 10 verdicts, with no gap. The scene `lettersLeftInStash` fails without the change.

## What is left

- A watch of a reference read from text has an unknown past once the agent has forgotten that end, which gives a gap.
- An ask that times out orders nothing, even if its target had stopped, as with a remote one. The application cannot tell that from a slow actor.
- A wildcard that finds some actors says nothing of those that have ended.
- Of the framework's own messages, only a lost `Identify`, `PoisonPill` or `Kill` puts a listener after the end.

**Tests.** Six scenes of `AbsenceScenes` were seen failing before the first change. The ground truth and the verifier learned the links before the agent wrote them. The agent's random programs have the move `gone`,
and the property test has `FOUND_GONE` from seed 70,000,000,000 on. `lab/finds/run gone-7` goes through remoting. No cost was timed.
