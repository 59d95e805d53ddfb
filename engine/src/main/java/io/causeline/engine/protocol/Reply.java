package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** What the owners have said to one {@link Question}. */
public final class Reply {
  private static final int GIVEN_UP = 2;

  public final List<Vertex> records = new ArrayList<>();

  /** Some slice lacks what matters or gave no answer, so the absence of a record shows nothing. */
  public boolean partial;

  /** It is partial since a slice was not read, which has stopped monitors before. */
  public boolean metGivenUpSlice;

  /** The nodes of which some slice lacks a piece. The asker knows whether they matter. */
  public final IntSet lacking = new IntArraySet(0);

  /** The limit, or the room, has left out records with this clock or later ones. */
  public long cutAt = Long.MAX_VALUE;

  /** The slices that the archives have searched. */
  public final Holdings holdings = new Holdings();

  /** An archive knows that no slice before this one has a record of the question's time. */
  public long reachedFrom;

  /** What {@link Walk#TO_FIRST_IN_SLICE} led to, by where it began. */
  public final Long2LongMap firstInSlice = new Long2LongOpenHashMap(0);

  /** Only the monitor that answers uses it. */
  public final AnswerRoom room;

  /** Whether its records keep their collections, from which a story finds their triggers. */
  public final boolean isForStory;

  public Reply() {
    this(Long.MAX_VALUE);
  }

  /** A reply for a search, whose records may take so much heap. */
  public Reply(long bytesMax) {
    room = new AnswerRoom(bytesMax);
    isForStory = false;
  }

  /** A reply for a story. */
  public Reply(AnswerRoom room) {
    this.room = room;
    isForStory = true;
  }

  public void write(ByteWriter out, VertexWriter vertices) {
    Messages.writeNodes(out, lacking);
    out.varint(firstInSlice.size());
    firstInSlice.forEach((record, first) -> out.int64(record).varint(record - first));
    holdings.write(out.varint(reachedFrom));
    out.int8(metGivenUpSlice ? GIVEN_UP : partial ? 1 : 0);
    out.varint(cutAt == Long.MAX_VALUE ? 0 : cutAt).varint(records.size());
    records.forEach(record -> vertices.write(out, record));
  }

  /** Adds one owner's part, and returns the heap that its records take. */
  public long read(ByteReader in, VertexReader vertices) {
    lacking.addAll(Messages.nodes(in));
    for (int left = in.count(); left > 0; left--) {
      long record = in.int64();
      firstInSlice.put(record, record - in.varint());
    }
    reachedFrom = Math.max(reachedFrom, in.varint());
    holdings.read(in);
    int lack = in.int8();
    partial |= lack != 0;
    metGivenUpSlice |= lack == GIVEN_UP;
    long cut = in.varint();
    cutAt = cut == 0 ? cutAt : Math.min(cutAt, cut);
    long bytes = 0;
    for (int left = in.count(); left > 0; left--) {
      Vertex record = vertices.read(in);
      records.add(record);
      bytes += record.heapBytes();
    }
    return bytes;
  }
}
