package io.causeline.engine.state;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;

/**
 * What is kept of one fingerprint's steps in slices that are out of {@link RecentSteps}' reach: a
 * time since which one actor has taken them all, and how old that actor's news still was.
 */
final class Backlog {
  /** No other actor's step has this clock or a later one. */
  long since;

  /** As {@link SteppedActors#sourceOf}, or 0 while there has been no such step. */
  long source;

  /** That of its last step. */
  long news;

  /** The slice of that step. */
  long slice;

  /** By then each trigger that needs it has been visited. */
  long keptUntil;

  Backlog(long since) {
    this.since = since;
  }

  void add(int fingerprint, long number, long latestEarlier, SteppedActors actors) {
    if (!actors.mayHave(fingerprint) || actors.stepsOf(fingerprint) == 0) {
      return;
    }
    long stepper = actors.sourceOf(fingerprint);
    if (stepper == 0) {
      since = Math.max(since, actors.latest + 1);
    } else if (source != 0 && stepper != source) {
      since = Math.max(since, latestEarlier + 1);
    }
    source = stepper;
    news = stepper == 0 ? 0 : actors.newsOf(fingerprint);
    slice = number;
  }

  /** Whether, of the steps from one time on, only the very last can follow an event at another. */
  boolean isOlder(long stepsFrom, long event) {
    return since <= stepsFrom && news < event;
  }

  Backlog copy() {
    ByteWriter out = new ByteWriter();
    write(out);
    return read(new ByteReader(out.toArray()));
  }

  void write(ByteWriter out) {
    out.int64(since).int64(source).int64(news).int64(slice).int64(keptUntil);
  }

  static Backlog read(ByteReader in) {
    Backlog backlog = new Backlog(in.int64());
    backlog.source = in.int64();
    backlog.news = in.int64();
    backlog.slice = in.int64();
    backlog.keptUntil = in.int64();
    return backlog;
  }
}
