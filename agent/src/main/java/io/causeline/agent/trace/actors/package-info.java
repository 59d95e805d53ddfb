/**
 * Records what actors do. {@code TracedActor} is what the agent knows of one. When it takes a
 * message, {@code Arrivals} opens a frame, and {@code Activation} records that turn. {@code Lane}
 * and {@code PersistenceLane} are the short paths for usual turns, and build the real frames as
 * soon as anything else happens.
 *
 * <p>A turn is not always a step, since its message may be stashed. It is certain only at its first
 * send or its end, and until then {@code Opening} keeps its record undecided.
 *
 * <p>The framework's own actors mostly just pass messages on. They must order nothing, or a shard
 * region would order all its messages and hide races. {@code FrameworkRole} and {@code Answers} say
 * what each does with a past.
 *
 * <p>Some orders have no message: from an actor's end to whoever finds it {@code Gone}, and from a
 * write to the recovery that reads it ({@code JournalPlace}).
 *
 * <p>The framework runs an actor on one thread at a time, and its hand-over between threads
 * publishes that actor's state. Tables that actors share, such as {@code StoppedActors}, are
 * bounded.
 */
package io.causeline.agent.trace.actors;
