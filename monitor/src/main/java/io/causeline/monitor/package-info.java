/**
 * One monitor. {@link io.causeline.monitor.Stages} joins its parts, and {@link
 * io.causeline.monitor.Monitor} gives them a real machine. Data flows one way: {@code intake} takes
 * agents' batches to their holders, {@code store} keeps them, {@code check} runs the engine on them
 * and takes its findings to the ledger, and {@code checkpoint} keeps the engine's state on three
 * disks. Beside these, {@code peer} knows which monitors are live, {@code placement} says which
 * does what, and {@code leader} has the duties of the ledger's leader.
 */
package io.causeline.monitor;
