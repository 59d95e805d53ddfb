package io.causeline.ledger;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the texts that a set has had. {@code by} to {@code reads} are as in its {@link
 * AuditEntry}, and null before format 13.
 *
 * @param rules their names; none if this version removed the set
 * @param text null unless it was asked for
 * @param rulesVersion the version of all rules that it made; null before format 14
 */
public record SetVersion(
    int version,
    Instant appliedAt,
    List<String> rules,
    @Nullable String text,
    @Nullable String by,
    @Nullable String via,
    @Nullable String note,
    @Nullable List<String> reads,
    @Nullable Integer rulesVersion) {
  public SetVersion(int version, Instant appliedAt, List<String> rules, @Nullable String text) {
    this(version, appliedAt, rules, text, null, null, null, null, null);
  }

  public SetVersion withText(@Nullable String itsText) {
    return new SetVersion(version, appliedAt, rules, itsText, by, via, note, reads, rulesVersion);
  }

  public SetVersion thatMade(int itsRulesVersion) {
    return new SetVersion(version, appliedAt, rules, text, by, via, note, reads, itsRulesVersion);
  }

  public SetVersion madeBy(Author author, List<String> newlyRead) {
    return new SetVersion(
        version,
        appliedAt,
        rules,
        text,
        author.name(),
        author.via(),
        author.note(),
        newlyRead,
        rulesVersion);
  }
}
