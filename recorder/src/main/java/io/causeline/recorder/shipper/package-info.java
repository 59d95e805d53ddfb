/**
 * Drains rings into batches, and gets those stored by the monitors.
 *
 * <p>One {@code Sender} thread does nearly all of it, and never blocks on a socket. For each {@code
 * LiveNode}, the {@code Encoder} ends a batch with every slice and puts it in the {@code Spool}.
 * The {@code Uplink} sends from there, and moves to another monitor when its own is dead or slow.
 * {@code Pings} measure the cluster's time. Only the {@code Dialer} uses other threads, to look up
 * names and read credentials.
 *
 * <p>Batches are numbered, and each can be read alone, so any may be sent again to any monitor. A
 * full spool drops its oldest, and the monitors see the hole. A batch leaves only after a later
 * ping has shown that the clock did not jump.
 *
 * <p>A JVM that is killed leaves its ring and its {@code SpoolFile} behind. Both are locked while
 * it lives, so a {@code DeadNodeSearch} that gets the lock knows that it has ended, and a {@code
 * DeadNode} ships the rest.
 */
package io.causeline.recorder.shipper;
