/**
 * Moves frames between this monitor, its agents and the other monitors. It knows nothing of what
 * the frames mean.
 *
 * <p>Every frame is received on the one exchange thread, so the code that takes it needs no locks.
 * That thread serves the agents' sockets itself. A few network threads do the reading, writing and
 * TLS for the other monitors, and hand over a read's frames at a time. Any thread may send to a
 * peer. Memory is bounded both ways: reading pauses while the exchange thread is behind, and frames
 * for a slow peer are dropped.
 */
package io.causeline.monitor.net;
