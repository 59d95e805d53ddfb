/**
 * Moves frames between this monitor, its agents and the other monitors. It knows nothing of what
 * the frames mean.
 *
 * <p>A few network threads do the reading, writing and TLS, and each connection stays on one of
 * them. What they read is handed to the one exchange thread, a read's frames at a time, so the code
 * that receives frames needs no locks. Any thread may send to a peer. Memory is bounded both ways:
 * reading pauses while the exchange thread is behind, and frames for a slow peer are dropped.
 */
package io.causeline.monitor.net;
