package io.causeline.recorder;

import io.causeline.recorder.ring.Payload;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Records that actors are found gone. The finder is whatever the thread has entered: it goes on
 * after the end, which causes nothing. A finder that is a relay is passed by every {@code through}.
 */
public final class GoneRecorder {
  private static final Marked FOUND_GONE = new Plain(Mark.FOUND_GONE);
  private static final Marked RELAY_FOUND_GONE = new Plain(Mark.RELAY_FOUND_GONE);
  private static final Marked LOOK_UP = new Plain(Mark.LOOK_UP);

  private static final int BUCKET_BITS = 24;

  /** Keeps the codes of two JVMs apart. */
  private static final long JVM = ThreadLocalRandom.current().nextLong();

  /** It never leaves the JVM, so nobody can try out likely names against a bucket. */
  private static final long SALT = ThreadLocalRandom.current().nextLong() ^ System.nanoTime();

  private final Recorder recorder;
  private final RecordWriter recordWriter;

  /** 0 unless {@link #among} has made this. */
  private final long group;

  GoneRecorder(Recorder recorder, RecordWriter recordWriter) {
    this(recorder, recordWriter, 0);
  }

  private GoneRecorder(Recorder recorder, RecordWriter recordWriter, long group) {
    this.recorder = recorder;
    this.recordWriter = recordWriter;
    this.group = group;
  }

  /**
   * For names whose codes hold in every JVM. No salt is common to those, so all of a group share
   * one bucket, and the group's code must say nothing of any id.
   */
  public GoneRecorder among(long group) {
    return new GoneRecorder(recorder, recordWriter, group);
  }

  /** Finds the actor gone whose death notice has this stamp. */
  public void foundGone(Context context, long id, long bits, boolean byRelay) {
    recorder.waited(context, byRelay ? RELAY_FOUND_GONE : FOUND_GONE, id, bits);
  }

  /**
   * Leaves the stamp of the framework's answer to a request, which a strand of its own sends. Does
   * not change what the thread is doing.
   *
   * @param id the request's record, or 0 if it has no past
   * @param findGone records on that strand who is gone
   */
  public void answer(Context context, long id, long bits, Runnable findGone) {
    String thread = Thread.currentThread().getName();
    context.push();
    try {
      if (id == Stamp.NONE) {
        recorder.thread(context, thread);
      } else {
        Activity activity = Recorder.enterStrand(context, recorder.thread(thread));
        recordWriter.record(context, activity, RecordKind.STRAND, LOOK_UP, id, bits);
      }
      findGone.run();
      recorder.send(context, LOOK_UP);
    } finally {
      context.pop();
    }
  }

  /**
   * Says that the end with this stamp has freed a path. Does not change what the thread is doing.
   *
   * @param parent a code of the parent's path, or 0 if no wildcard can select the name
   * @return the clock that a finder must give
   */
  public long nameFreed(
      Context context, long id, long bits, long path, long parent, String name, int uid) {
    context.push();
    try {
      Activity activity =
          Recorder.enterStrand(context, recorder.thread(Thread.currentThread().getName()));
      Name freed = new Name(Mark.NAME_FREED, path, parent, name, uid, 0);
      recordWriter.record(context, activity, RecordKind.STRAND, freed, id, bits);
      return activity.clock;
    } finally {
      context.pop();
    }
  }

  /** Finds those gone that had freed a path by a time: the one with this uid, or with 0, all. */
  public void foundFree(Context context, long path, int uid, long until, boolean byRelay) {
    find(context, new Name(findMark(byRelay), path, 0, null, uid, until));
  }

  /** Finds a parent's children gone that fit a wildcard, and had ended by a time. */
  public void foundNone(Context context, long parent, String pattern, long until, boolean byRelay) {
    // This much can be told even of hashed names.
    String unlessAll = pattern.equals("*") ? null : pattern;
    find(context, new Name(findMark(byRelay), 0, parent, unlessAll, 0, until));
  }

  private static Mark findMark(boolean byRelay) {
    return byRelay ? Mark.RELAY_FOUND_FREE : Mark.FOUND_FREE;
  }

  private void find(Context context, Name name) {
    long bits = Stamp.tick(name.until, 0);
    recordWriter.take(context, recorder.entered(context), RecordKind.WAIT, name, Stamp.NONE, bits);
  }

  private static final class Plain extends Marked {
    Plain(Mark mark) {
      super(mark, false);
    }

    @Override
    public void pack(Payload into, boolean idsWithheld) {}
  }

  private final class Name extends Marked {
    private final long path;
    private final long parent;
    private final @Nullable String name;
    private final int uid;
    private final long until;

    Name(Mark mark, long path, long parent, @Nullable String name, int uid, long until) {
      super(mark, true);
      this.path = path;
      this.parent = parent;
      this.name = name;
      this.uid = uid;
      this.until = until;
    }

    @Override
    public void pack(Payload into, boolean idsWithheld) {
      into.putWhole(bucket(path));
      into.putWhole(bucket(parent));
      putCode(into, path, idsWithheld);
      putCode(into, parent, idsWithheld);
      into.put(idsWithheld && name != null ? Values.UNREADABLE : name);
      into.putWhole(uid);
      if (mark != Mark.NAME_FREED) {
        into.putWhole(until);
      }
    }

    private void putCode(Payload into, long code, boolean withheld) {
      if (withheld) {
        into.put(Values.UNREADABLE);
      } else {
        into.putWhole(code == 0 || group != 0 ? code : code ^ JVM);
      }
    }

    private long bucket(long code) {
      long bits = group == 0 ? Keys.combine(SALT, code) : group;
      return code == 0 ? 0 : 1 + (bits >>> (Long.SIZE - BUCKET_BITS));
    }
  }
}
