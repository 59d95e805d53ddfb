/**
 * Carries stamps between the nodes of a cluster. {@code StampEntry} puts one in the metadata of an
 * Artery frame, which a peer with no agent skips. It is added only if the frame has room, so the
 * agent never makes a message too large.
 *
 * <p>A {@code Peer} whose frames carry no stamp is not monitored, and is declared as a loss. {@code
 * Links} lists the monitored nodes with which a message could pass. The monitors need that to tell
 * which verdicts a lost node puts in doubt, so a link may be listed for too long, but never too
 * briefly.
 */
package io.causeline.agent.trace.remoting;
