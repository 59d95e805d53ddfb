package io.causeline.ledger.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.ledger.Basis;
import io.causeline.ledger.Codec;
import io.causeline.ledger.StoredWebhook;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.Layout;
import io.causeline.ledger.migration.OldEntries;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The latest changes that operators have made, against which each {@link Basis} is checked.
 *
 * @param after the number of the change before the first one here
 */
public record RecentChanges(long after, List<Made> made) {
  /**
   * No change is acknowledged sooner than this after it is stored. So requests that were sent side
   * by side can all succeed, and each monitor knows of a change before its sender does.
   */
  public static final long UNACKNOWLEDGED_MILLIS = 400;

  private static final int KEPT = 256;

  /**
   * What a {@link Command.Change} gives in place of its command's value, which is never negative.
   */
  public static final long OVERTAKEN = -1;

  public static final long OUTDATED = -2;

  /** Its subjects are digests, since names can be long. Most changes have no {@code second}. */
  record Made(
      long id,
      String subject,
      long time,
      long value,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String second) {
    boolean changed(@Nullable String thing) {
      return thing != null && (thing.equals(subject) || thing.equals(second));
    }
  }

  /**
   * Refuses every request that began in another cluster, or in a history that was given up. The
   * generation follows the wall clock, so two restores of one backup differ too.
   */
  static void beginAfresh(long generation, Head head, Database.Writing writing) {
    head.lastChange = Math.max(head.lastChange + 1, generation * 1_000);
    writing.put(Layout.RECENT_CHANGES, new RecentChanges(head.lastChange, List.of()));
  }

  /** Runs the change, unless it is a repeat or comes too late. */
  static long carryOut(
      Command.Change change, LongSupplier effect, State state, Database.Writing writing) {
    Head head = state.head;
    RecentChanges recent =
        Objects.requireNonNullElse(
            writing.get(Layout.RECENT_CHANGES, RecentChanges.class),
            new RecentChanges(head.lastChange, List.of()));
    Basis basis = change.basis();
    String subject = digest(change.subject());
    String second = secondSubject(change.command(), state).map(RecentChanges::digest).orElse(null);
    for (Made earlier : recent.made) {
      if (earlier.id == basis.id() && earlier.subject.equals(subject)) {
        return earlier.value;
      }
    }
    if (basis.began() < recent.after
        || basis.began() > basis.seen()
        || basis.seen() > head.lastChange
        || recent.since(basis.began()).stream()
            .anyMatch(one -> one.changed(subject) || one.changed(second))) {
      return OVERTAKEN;
    }
    if (recent.since(basis.seen()).stream()
        .anyMatch(one -> head.time - one.time >= UNACKNOWLEDGED_MILLIS * 1_000)) {
      return OUTDATED;
    }
    Made next = new Made(basis.id(), subject, head.time, effect.getAsLong(), second);
    head.lastChange++;
    writing.put(Layout.RECENT_CHANGES, recent.with(next));
    return next.value;
  }

  /** What a command changes beside the thing that its request names. */
  private static Optional<String> secondSubject(Command command, State state) {
    if (!OldEntries.hasSecondSubjects(state.head.entryFormat)) {
      return Optional.empty();
    } else if (command instanceof Command.RemoveWebhook remove) {
      return state.webhooks.all().stream()
          .filter(it -> it.id().equals(remove.id()))
          .map(StoredWebhook::subject)
          .findAny();
    }
    return command instanceof Command.Admit admit
        ? Optional.ofNullable(admit.replaces()).map(name -> "monitor " + name)
        : Optional.empty();
  }

  private static String digest(String subject) {
    return Codec.digest(Codec.write(subject));
  }

  private List<Made> since(long number) {
    return made.subList((int) (number - after), made.size());
  }

  private RecentChanges with(Made next) {
    int dropped = made.size() < KEPT ? 0 : 1;
    List<Made> more = new ArrayList<>(since(after + dropped));
    more.add(next);
    return new RecentChanges(after + dropped, more);
  }
}
