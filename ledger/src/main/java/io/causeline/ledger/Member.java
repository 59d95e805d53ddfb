package io.causeline.ledger;

/**
 * A monitor and where to reach it. Addresses are {@code host:port}.
 *
 * @param name stays the same across restarts
 * @param ledgerAddress for the other monitors' ledgers
 * @param agentAddress for agents
 * @param peerAddress for the other monitors' step logs
 * @param httpAddress for clients
 */
public record Member(
    String name,
    String ledgerAddress,
    String agentAddress,
    String peerAddress,
    String httpAddress) {}
