package io.causeline.ledger;

import java.time.Instant;

/**
 * A certificate that the API no longer accepts.
 *
 * @param serial in lower-case hexadecimal digits
 * @param name its holder's, for the record of changes
 */
public record Revocation(String serial, String name, Instant expires) {}
