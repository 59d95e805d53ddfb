package io.causeline.engine.protocol;

import io.causeline.engine.plan.RecordType;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/** The keys under which slices list a thread's records. Threads of one name and node share them. */
public final class ThreadKeys {
  private ThreadKeys() {}

  public static boolean isOfThread(RecordType type) {
    return type.role.nature() == Role.Nature.THREAD;
  }

  /** Whether such a record is listed under each of its values. */
  public static boolean isWaitWithValues(RecordType type) {
    return isOfThread(type)
        && type.kind == RecordKind.JOIN
        && !type.fields().isEmpty()
        && !CrossingRecord.isRead(type);
  }

  /** It lists the records with which the thread goes on from an earlier piece. */
  public static long ofThread(Vertex record) {
    return Keys.combine(Keys.code(record.node()), Values.readCode(new ByteReader(record.values)));
  }

  /** It lists the waits that carry a value with this code, in any field. */
  public static long ofValue(long threadKey, long code) {
    return Keys.combine(threadKey, code);
  }

  public static LongList ofValues(Vertex wait) {
    long thread = ofThread(wait);
    LongList keys = new LongArrayList();
    ByteReader in = new ByteReader(wait.values);
    for (Values.skip(in); in.remaining() > 0; ) {
      keys.add(ofValue(thread, Values.readCode(in)));
    }
    return keys;
  }

  public static boolean has(Vertex record, long key) {
    return isOfThread(record.type)
        && (ofThread(record) == key
            || (isWaitWithValues(record.type) && ofValues(record).contains(key)));
  }
}
