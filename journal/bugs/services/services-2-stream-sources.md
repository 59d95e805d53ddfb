# A report behind a stream named no assumption (services-2)

**How it showed.** A stream polls a table and releases what it finds. The chain began at the stream's interpreter, which is no root, so the false report assumed nothing and paged.
`lab/calls/run sources` has five such sources: 50 of 50 reports named no assumption.

| Option | Result |
|---|---|
| Take every stream's step for a root | Not built. It needs no agent, but no report behind a fixed source or a quiet queue would ever page |
| Mark a source when it pushes | Not built. It hooks every element of every stream, Artery's too, and a buffer hands the element on in a later step |
| Sort a stream's sources when it starts, and mark each of its steps | Chosen. 50 of 50 name the assumption, and 0 of 10 behind a fixed source |

**The monitor's part.** A mark is not enough: a future that an I/O thread completes brings its root by an ordinary message, and that may be an earlier step's or another interpreter's.
So `StreamRoots` goes back through a stream's last 8 messages and their causes, latest first, and takes the ninth for a root. Each may cost a round of questions, hence the small number, which was not tuned.

**A source may block.** Its step then begins before the match and reads after it. So the root's time is when the element left the step, and not the mark's.

**Wrong guesses.**
- We asked each stage for its number of inlets by listing its methods. Pekko HTTP's stages have methods that name Scala's macro classes, which are absent at run time. The field is read now.
- We trusted any publisher in `stream.impl`. The adapter for `java.util.concurrent.Flow` is there too.
- `Source.repeat` is an iterator in Pekko 1.7, and an `unfold` in Pekko 1.0 and Akka. So the agent looks at who wrote the function.

**Cost.** One record for each step of a stream with such a source. Any other stream, and Artery's, reads one field each time that its interpreter runs. Neither was timed.
