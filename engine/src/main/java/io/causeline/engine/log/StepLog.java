package io.causeline.engine.log;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The recent records of all nodes, linked both ways: by message and by each actor's own order.
 * While {@link Appender}s write, each owns its nodes; between those phases any thread may read.
 */
public final class StepLog {
  /** A record's actor is named by one up to an epoch older, which must outlive it. */
  private static final long KEPT_PAST_HORIZON = BatchHeader.EPOCH_MICROS + 200_000;

  private static final long SHORTEN_BY = 100_000;

  private static final int RESERVED_FACTOR = 3;

  public final Names<Role> roles = new Names<>(Role.THREAD);
  public final Names<Shape> shapes = new Names<>(Shape.builtIn("none"));
  final Records records = new Records();
  final PagePool pool;

  private final long bytesMax;
  private final long microsMax;
  private final List<NodeLog> nodes = new ArrayList<>();
  private @Nullable NodeLog[] byId = new NodeLog[16];
  private long horizon;
  private long firstClock = Long.MAX_VALUE;
  private long latestClock;

  public StepLog(long bytesMax, long microsMax) {
    pool = new PagePool(records, bytesMax);
    this.bytesMax = bytesMax;
    this.microsMax = microsMax;
  }

  public List<NodeLog> nodes() {
    return nodes;
  }

  public @Nullable NodeLog find(int id) {
    return id < byId.length ? byId[id] : null;
  }

  public NodeLog node(int id) {
    NodeLog node = find(id);
    if (node == null) {
      byId = id < byId.length ? byId : Arrays.copyOf(byId, 2 * id);
      node = new NodeLog(id);
      byId[id] = node;
      nodes.add(node);
    }
    return node;
  }

  /** Records with this clock or an earlier one may have expired. */
  public long horizon() {
    return horizon;
  }

  public long latestClock() {
    return latestClock;
  }

  public long bytes() {
    return pool.bytesInUse();
  }

  /** Adds one slab, if there is not yet room to grow threefold. */
  public void reserve() {
    pool.growTowards(Math.min(bytesMax, RESERVED_FACTOR * bytes()));
  }

  public boolean isExpired(long id) {
    NodeLog node = find(Stamp.node(id));
    return node != null && Stamp.seq(id) < node.expiredSeq;
  }

  public boolean load(long id, Vertex into) {
    int place = place(id);
    boolean present = records.has(place);
    if (present) {
      records.load(place, id, into);
    }
    return present;
  }

  int place(long id) {
    NodeLog node = find(Stamp.node(id));
    return node == null ? Records.NOWHERE : node.place(id);
  }

  /** Points {@code in} at the id of a record's actor, if that is still here. */
  public boolean seekActorId(long id, ByteReader in) {
    int place = place(id);
    return records.has(place) && seekDetail(place(records.idHolder(place, id)), in);
  }

  /** Points {@code in} at a record's values. */
  public boolean seekValues(long id, ByteReader in) {
    int place = place(id);
    boolean present = seekDetail(place, in);
    if (present && records.idHolder(place, id) == id) {
      Values.skip(in);
    }
    return present;
  }

  private boolean seekDetail(int place, ByteReader in) {
    int offset = records.detailOffset(place);
    if (offset < Records.OVERFLOW) {
      in.reset(records.details(place), offset);
    } else {
      in.reset(pool.pageOf(place).overflow, offset - Records.OVERFLOW);
    }
    return records.has(place);
  }

  /** Notes that records up to this time were never read, as when a monitor starts mid-run. */
  public void startsAfter(long clock) {
    horizon = Math.max(horizon, clock);
  }

  /** How long a record that is written now will last, at the rate so far. */
  public long retentionMicros() {
    long span = latestClock - Math.max(firstClock, horizon - KEPT_PAST_HORIZON);
    if (bytes() < bytesMax / 2) {
      return microsMax;
    }
    double affordable = (double) span * (double) bytesMax / (double) bytes() - KEPT_PAST_HORIZON;
    return (long) Math.max(0, Math.min((double) microsMax, affordable));
  }

  /** Drops what is too old at {@code now}, and more if memory is short. */
  public void expire(long now) {
    for (NodeLog node : nodes) {
      latestClock = Math.max(latestClock, node.latestClock);
    }
    if (firstClock == Long.MAX_VALUE && latestClock > 0) {
      firstClock = latestClock;
    }
    expireThrough(Math.max(horizon, now - microsMax));
    while (bytes() > bytesMax && horizon < latestClock + KEPT_PAST_HORIZON) {
      long from = Math.max(horizon, firstClock - microsMax);
      expireThrough(from + Math.max(SHORTEN_BY, (latestClock - from) / 64));
    }
  }

  private void expireThrough(long clock) {
    horizon = clock;
    for (NodeLog node : nodes) {
      node.expire(horizon - KEPT_PAST_HORIZON, pool);
    }
  }
}
