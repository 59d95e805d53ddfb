package io.causeline.recorder.fields;

import io.causeline.recorder.Sites;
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
 * or once a report has shown such a send as a fork. See journal/decisions/source-lines.md.
 *
 * <p>Threads may race here, which at worst makes a reading or an aside more.
 */
public final class SourceLines {
  static final int AT_ONCE = 100;
  static final long EVERY_MICROS = 100_000;
  static final long REST_MICROS = 4_000_000;

  private static final int LINES_MAX = 64;

  private static final class Line {
    final int site;
    final Reading reading;

    /** Each aside moves this on, and none is written while it lies ahead. */
    long paidUntil;

    long restsUntil;

    Line(int site, Reading reading) {
      this.site = site;
      this.reading = reading;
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

  /** The reading for an event's own record. */
  @ForceInline
  public Reading at(int site) {
    Line line = find(ownRecords, site);
    return line != null ? line.reading : addOwn(site);
  }

  /** The reading of the aside that must come just before a send with no record, if one must. */
  @ForceInline
  public @Nullable Reading asideAt(int site, long now, Set<ForkedSend> forks) {
    Line line = find(asides, site);
    return line != null && now < line.restsUntil ? null : spend(line, site, now, forks);
  }

  @DontInline
  private @Nullable Reading spend(@Nullable Line known, int site, long now, Set<ForkedSend> forks) {
    Line line = known != null ? known : addAside(site);
    if (line == null || forks.contains(asFork)) {
      return line == null ? null : line.reading;
    }
    long paidUntil = Math.max(line.paidUntil, now - (AT_ONCE - 1) * EVERY_MICROS);
    if (paidUntil > now) {
      line.restsUntil = now + REST_MICROS;
      line.paidUntil = line.restsUntil;
      return null;
    }
    line.paidUntil = paidUntil + EVERY_MICROS;
    return line.reading;
  }

  /** Undoes {@link #asideAt}, for a caller that will ask again. */
  public void refund(int site) {
    Line line = find(asides, site);
    if (line != null) {
      line.paidUntil -= EVERY_MICROS;
    }
  }

  @DontInline
  private Reading addOwn(int site) {
    if (ownRecords.length == LINES_MAX) {
      return unlocated;
    }
    Line line = new Line(site, unlocated.from(sourceOf(site)));
    ownRecords = with(ownRecords, line);
    return line.reading;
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
