/**
 * What a thread is doing, and all that its records depend on. These classes call each other, and no
 * package above them.
 *
 * <p>A thread has a stack of {@code Frames}. An actor's turn is an {@code Activation}, and {@code
 * TracedActor} is what the agent knows of that actor. {@code Lane} and {@code PersistenceLane} are
 * the short paths for usual turns, and build the real frames as soon as anything else happens. A
 * turn is not always a step, since its message may be stashed, so {@code Opening} keeps its record
 * undecided until its first send or its end. The framework runs an actor on one thread at a time,
 * and its hand-over between threads publishes that actor's state.
 *
 * <p>The framework's own actors mostly just pass messages on. They must order nothing, or a shard
 * region would order all its messages and hide races. {@code Answers} says what each does with a
 * past. {@code JournalPlace} orders a write before the recovery that reads it.
 *
 * <p>Code that runs later is a {@code Continuation}. It comes after its {@code SetUp}, which is the
 * moment at which the callback was added or the task handed in, and after the {@code Completion} of
 * any future that it waited for. It is recorded only if it then does something that matters. {@code
 * Waits} are for code that blocks on a result instead. {@code Promises} follows Scala's futures,
 * and {@code JdkFutures} the JDK's. A chain of futures can be endless, so what is kept for one must
 * not grow with its history ({@code Folds}).
 */
package io.causeline.agent.trace.core;
