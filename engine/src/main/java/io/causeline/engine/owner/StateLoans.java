package io.causeline.engine.owner;

import io.causeline.engine.host.Owners;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.RecentStates;
import io.causeline.engine.protocol.Fingerprints;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Span;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gets the {@link RecentStates} of slices that this monitor has missed from those that saw them.
 */
final class StateLoans {
  private static final long PATIENCE_MAX = 6 * Timing.PROMISE;

  private final RecentStates states;
  private final Letters toKeys;

  /** Those that have not yet said that they have none of what is wanted. */
  private final Set<String> awaited = new HashSet<>();

  private final Set<String> borrowers = new TreeSet<>();
  private long wantedThrough;
  private long awaitedUntil;
  private long askedAt;
  private long patience;

  /** How many answers have brought something. */
  int loans;

  StateLoans(RecentStates states, Letters toKeys) {
    this.states = states;
    this.toKeys = toKeys;
  }

  /** Asks at once for slices that were just missed, and ever more seldom for what nobody had. */
  void review(Situation situation) {
    List<Fingerprints> additions = states.takeAdditions();
    if (!additions.isEmpty()) {
      borrowers.stream()
          .filter(situation.owners()::isLive)
          .forEach(monitor -> send(monitor, Messages.Part.STATES_ADDED, additions));
    }
    List<Span> wanted = states.wanted();
    if (wanted.isEmpty()) {
      awaited.clear();
      return;
    }
    long now = situation.now();
    boolean isNew = wanted.get(0).last() > wantedThrough;
    if (isNew) {
      wantedThrough = wanted.get(0).last();
      awaitedUntil = now + Timing.RETRY;
    } else if (now - askedAt < patience) {
      return;
    }
    patience = now < awaitedUntil ? Timing.QUICK_RETRY : Math.min(2 * patience, PATIENCE_MAX);
    askedAt = now;
    awaited.clear();
    Owners owners = situation.owners();
    owners.live().stream().filter(owners::isLive).forEach(awaited::add);
    awaited.forEach(monitor -> ask(monitor, wanted));
  }

  /** Whether more may be about to come. */
  boolean isAwaited(long now) {
    return now < awaitedUntil && !awaited.isEmpty();
  }

  void asked(String by, ByteReader in) {
    List<Fingerprints> lent = states.lend(in.list(Span::read));
    if (!lent.isEmpty()) {
      borrowers.add(by);
    }
    send(by, Messages.Part.STATES, lent);
  }

  private void send(String monitor, Messages.Part kind, List<Fingerprints> parts) {
    ByteWriter out = toKeys.begin(monitor, kind).varint(parts.size());
    parts.forEach(part -> part.write(out));
  }

  void added(ByteReader in) {
    states.addToLoan(in.list(Fingerprints::read));
  }

  void answered(String by, ByteReader in, long now) {
    List<Fingerprints> lent = in.list(Fingerprints::read);
    if (lent.isEmpty()) {
      awaited.remove(by);
    } else if (states.borrow(lent)) {
      loans++;
      askedAt = now;
      patience = Timing.QUICK_RETRY;
      // The others have sent the same, so only the quickest is asked for the rest.
      ask(by, states.wanted());
    }
  }

  private void ask(String monitor, List<Span> wanted) {
    ByteWriter out = toKeys.begin(monitor, Messages.Part.STATES_WANTED).varint(wanted.size());
    wanted.forEach(span -> span.write(out));
  }
}
