package io.causeline.ledger;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change that was made. {@code by}, {@code via}, {@code certificate} and {@code note} are its
 * {@link Author}'s.
 *
 * @param number counts from 1
 * @param action as the command is spelled, such as "rules apply"
 * @param set the set that it concerns, if it concerns only one
 * @param reads the fields and methods that agents read from then on, and did not before
 */
public record AuditEntry(
    long number,
    Instant at,
    String by,
    @Nullable String via,
    @Nullable String certificate,
    String action,
    @Nullable String set,
    String detail,
    @Nullable String note,
    List<String> reads) {}
