/**
 * Follows causes through the framework and the JDK. The hooks only say that something has happened.
 * This package decides what that means, and calls the recorder, which {@code Node} holds.
 *
 * <p>Two ideas carry all of it. A {@code Carrier} is an object in transit, such as an envelope, to
 * which the weaver has added a stamp: the id and clock of the record that sent it. A {@code Frame}
 * is what a thread is doing now, and gives its stamp to whatever is sent meanwhile. Hooks nest, so
 * each thread has a stack of {@code Frames}.
 *
 * <ul>
 *   <li>{@code core}: frames, and what runs for every message and callback.
 *   <li>{@code actors}: steps, starts, stops, stashes and journals.
 *   <li>{@code tasks}: futures, executors, timers and threads.
 *   <li>{@code remoting}: stamps between the nodes of a cluster.
 *   <li>{@code services}: what all crossings between services share.
 * </ul>
 *
 * <p>Streams, Kafka, HTTP and gRPC each have a package beside this one, with their hooks.
 *
 * <p>All of it runs on the application's threads, inside their calls. It is compiled against no
 * framework ({@code Reflect}). It must not change what the application does, let an error of its
 * own out, or keep the application's objects alive, so state lies in added fields ({@code Holder})
 * or in an {@code IdentityTable}. A past that was not seen is recorded as unknown, and never
 * guessed ({@code Stamps}).
 */
package io.causeline.agent.trace;
