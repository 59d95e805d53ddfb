package io.causeline.recorder;

import io.causeline.recorder.base.Locator;
import io.causeline.recorder.base.Sites;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.ForkedSend;
import io.causeline.wire.Shape;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The lines from which one kind of actor sends or persists one class, or fails with it.
 *
 * <p>An event with a record has its line in that record's shape, which a batch spells out once. A
 * send with no record needs an aside before it. So it gets one only while its line is seldom used,
 * or once a report has shown such a send as a fork. Only for a line that is seldom used is the
 * stack read, to see who has called a helper or a library. See journal/decisions/source-lines.md.
 *
 * <p>Threads may race here, which at worst makes a reading or an aside more.
 */
public final class SourceLines {
  static final int AT_ONCE = 100;
  static final long EVERY_MICROS = 100_000;
  static final long REST_MICROS = 4_000_000;

  /** They are searched in turn, so only an actor that has this many pays for them. */
  private static final int LINES_MAX = 1024;

  /** A line that so often in a row shows no caller is taken for no helper's. */
  private static final int CALLER_TRIES = 4;

  private static final class Line {
    final int site;
    final Reading reading;

    /** Each aside, or look at the stack, moves this on. There is none while it lies ahead. */
    long paidUntil;

    long restsUntil;
    int callerTries = CALLER_TRIES;
    volatile Line[] callers = {};

    Line(int site, Reading reading) {
      this.site = site;
      this.reading = reading;
    }

    boolean pay(long now) {
      long paid = Math.max(paidUntil, now - (AT_ONCE - 1) * EVERY_MICROS);
      if (paid <= now) {
        paidUntil = paid + EVERY_MICROS;
      }
      return paid <= now;
    }

    void rest(long now) {
      restsUntil = now + REST_MICROS;
      paidUntil = restsUntil;
    }
  }

  private final Reading unlocated;
  private final ForkedSend asFork;
  private volatile Line[] ownRecords = {};
  private volatile Line[] asides = {};

  SourceLines(Reading unlocated) {
    this.unlocated = unlocated;
    asFork =
        new ForkedSend(
            unlocated.role.role.className(), Objects.requireNonNull(unlocated.shape()).name());
  }

  /**
   * The reading for an event's own record. With a locator, it may have a helper's caller too, or a
   * line though there is no site.
   */
  @ForceInline
  public Reading at(int site, long now, @Nullable Locator locator) {
    Line line = find(ownRecords, site);
    return line != null && (line.callerTries == 0 || now < line.restsUntil)
        ? line.reading
        : learn(line, site, now, locator);
  }

  @DontInline
  private Reading learn(@Nullable Line known, int site, long now, @Nullable Locator locator) {
    if (known == null && ownRecords.length == LINES_MAX) {
      return unlocated;
    }
    Line line =
        known != null
            ? known
            : new Line(site, site == Sites.NONE ? unlocated : unlocated.from(sourceOf(site)));
    if (known == null) {
      ownRecords = with(ownRecords, line);
    }
    if (line.pay(now)) {
      return site == Sites.NONE ? fromStack(line, now, locator) : withCaller(line, locator);
    }
    line.rest(now);
    return line.reading;
  }

  /** For a call to an HTTP client, say. A library's own sends show no line, and then it rests. */
  private Reading fromStack(Line noSite, long now, @Nullable Locator locator) {
    int site = locator == null ? Sites.NONE : locator.ofSend();
    if (site != Sites.NONE) {
      noSite.callerTries = CALLER_TRIES;
      return at(site, now, locator);
    } else if (noSite.callerTries > 1) {
      noSite.callerTries--;
    } else {
      noSite.rest(now);
    }
    return unlocated;
  }

  /** The reading of the aside that must come just before a send with no record, if one must. */
  @ForceInline
  public @Nullable Reading asideAt(
      int site, long now, Set<ForkedSend> forks, @Nullable Locator locator) {
    Line line = find(asides, site);
    return line != null && now < line.restsUntil ? null : spend(line, site, now, forks, locator);
  }

  @DontInline
  private @Nullable Reading spend(
      @Nullable Line known, int site, long now, Set<ForkedSend> forks, @Nullable Locator locator) {
    Line line = known != null ? known : addAside(site);
    if (line == null) {
      return null;
    } else if (line.pay(now)) {
      return withCaller(line, locator);
    } else if (forks.contains(asFork)) {
      return line.reading;
    }
    line.rest(now);
    return null;
  }

  /** Undoes {@link #asideAt}, for a caller that will ask again. */
  public void refund(int site) {
    Line line = find(asides, site);
    if (line != null) {
      line.paidUntil -= EVERY_MICROS;
    }
  }

  private @Nullable Line addAside(int site) {
    if (asides.length == LINES_MAX) {
      return null;
    }
    Shape shape = Shape.builtIn("line").from(sourceOf(site));
    Line line = new Line(site, Reading.withoutFields(unlocated.role, false, shape));
    asides = with(asides, line);
    return line;
  }

  /** With no actor, nothing tells a helper from the code that a test framework or a server runs. */
  private Reading withCaller(Line line, @Nullable Locator locator) {
    int site =
        line.callerTries == 0 || locator == null || asFork.actorClass().isEmpty()
            ? Sites.NONE
            : locator.callerOf(line.site, asFork.actorClass());
    line.callerTries = site == Sites.NONE ? Math.max(0, line.callerTries - 1) : CALLER_TRIES;
    Line caller = find(line.callers, site);
    if (caller == null && site != Sites.NONE && line.callers.length < LINES_MAX) {
      List<String> both = List.of(Sites.lineOf(line.site), Sites.lineOf(site));
      caller = new Line(site, line.reading.from(new Shape.Source(both, true)));
      line.callers = with(line.callers, caller);
    }
    return caller == null ? line.reading : caller.reading;
  }

  private static Shape.Source sourceOf(int site) {
    return new Shape.Source(List.of(Sites.lineOf(site)), true);
  }

  @ForceInline
  private static @Nullable Line find(Line[] lines, int site) {
    for (Line line : lines) {
      if (line.site == site) {
        return line;
      }
    }
    return null;
  }

  private static Line[] with(Line[] lines, Line more) {
    Line[] all = Arrays.copyOf(lines, Math.min(lines.length + 1, LINES_MAX));
    all[all.length - 1] = more;
    return all;
  }
}
