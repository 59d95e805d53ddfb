package io.causeline.ledger.store;

import io.causeline.ledger.Author;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.Revocation;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.Times;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Makes a change only if its author may, and records it in the same write. So no change lacks its
 * entry, and no edit can move a rule between the check and the change.
 */
final class OperatorsChange {
  private static final int REVOKED_MOST = 2_000;

  private OperatorsChange() {}

  static long carryOut(
      Command.Change change, LongSupplier effect, State state, Database.Writing writing) {
    Author author = change.author();
    if (author == null) {
      return effect.getAsLong();
    } else if (author.certificate() != null
        && state.head.revoked.containsKey(author.certificate())) {
      throw new RefusedException(Author.NOT_ALLOWED + "this certificate has been revoked");
    }
    Deed deed = Deed.of(change, state, writing);
    author.requireToOwn(deed.set());
    boolean isSameText =
        change.command() instanceof Command.EditSet wish
            && wish.edit().text().equals(state.rules.current().textOf(wish.edit().set()));
    WebhookList webhooks = state.webhooks;
    long value = effect.getAsLong();
    if (!isSameText) {
      boolean hasOwnNote = author.note() == null && change.command() instanceof Command.MarkGroup;
      Audit.add(
          hasOwnNote ? author.noting(((Command.MarkGroup) change.command()).note()) : author,
          deed,
          state.head,
          writing);
      if (change.command() instanceof Command.EditSet wish) {
        SetHistory.sign(writing, wish.edit().set(), wish.edit().reads(), author);
      }
      if (OldEntries.keepsRepeats(state.head.entryFormat)) {
        Repeats.keep(change.command(), webhooks, state, writing);
        new GivenUpWriter(state, writing).settleThoseInForce();
      }
    }
    return value;
  }

  /** A certificate is forgotten once it has expired by any clock. */
  static void revoke(List<Revocation> certificates, Head head) {
    Map<String, Long> revoked = new HashMap<>(head.revoked);
    certificates.forEach(it -> revoked.merge(it.serial(), Times.micros(it.expires()), Math::max));
    long longAgo = Times.micros(Times.instant(head.time).minus(Duration.ofDays(1)));
    revoked.values().removeIf(expires -> expires < longAgo);
    if (revoked.size() > REVOKED_MOST) {
      throw new RefusedException(
          "at most " + REVOKED_MOST + " certificates can be revoked; make a new authority");
    }
    head.revoked = Map.copyOf(revoked);
  }
}
