/**
 * Decides who may connect to the ledger's port, and whom it connects to.
 *
 * <p>With credentials, both ends must be monitors of this cluster ({@code MonitorTrust}). {@code
 * RenewedCredentials} reads the folder at each handshake, so a renewal needs no restart. A resumed
 * session or an open connection skips TLS's own check, so {@code Recheck} repeats it.
 *
 * <p>Without credentials, a monitor stays on {@code Loopback}, and both ends must belong to the
 * same user: {@code OwnerFilter} checks callers, and {@code ServerOwnerCheck} the monitor that is
 * called.
 */
package io.causeline.ledger.security;
