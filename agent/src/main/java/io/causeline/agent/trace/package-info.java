/**
 * Follows causes through the framework and the JDK. The hooks only say that something has happened.
 * This package decides what that means, and calls the recorder, which {@code Node} holds.
 *
 * <p>Two ideas carry all of it. A {@code Carrier} is an object in transit, such as an envelope, to
 * which the weaver has added a stamp: the id and clock of the record that sent it. A {@code Frame}
 * is what a thread is doing now, and gives its stamp to whatever is sent meanwhile. Hooks nest, so
 * each thread has a stack of {@code Frames}.
 *
 * <p>This package has the stamps, the added fields, and facts about the framework's classes. Each
 * of these uses only it and those before:
 *
 * <ul>
 *   <li>{@code code}, {@code sharding} and {@code remoting}: whose code a class is, what a shard
 *       will extract, and stamps between the nodes of a cluster.
 *   <li>{@code core}: frames, and what runs for every message and callback.
 *   <li>{@code services} and {@code fetched}: crossings between services.
 *   <li>{@code tasks}, {@code actors} and {@code streams}: executors and timers, actors' arrivals
 *       and ends, and streams' elements.
 * </ul>
 *
 * <p>The hooks are in packages beside this one.
 *
 * <p>All of it runs on the application's threads, inside their calls. It is compiled against no
 * framework ({@code Reflect}). It must not change what the application does, let an error of its
 * own out, or keep the application's objects alive, so state lies in added fields ({@code Holder})
 * or in an {@code IdentityTable}. A past that was not seen is recorded as unknown, and never
 * guessed ({@code Stamps}).
 */
package io.causeline.agent.trace;
