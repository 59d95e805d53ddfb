package io.causeline.monitor.net;

import io.causeline.engine.host.HeapPool;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that frames take while they wait for any peer. Any thread may call it. */
final class Backlogs {
  private final HeapPool.Share share;
  private final AtomicLong bytes = new AtomicLong();
  private volatile long room;

  Backlogs(HeapPool.Share share) {
    this.share = share;
    review();
  }

  /** Tells the pool what they hold, and learns their room. Call it often, but not for a frame. */
  void review() {
    room = share.roomWith(bytes.get());
  }

  boolean hasRoomFor(long size) {
    return bytes.get() + size <= room;
  }

  void add(long size) {
    bytes.addAndGet(size);
  }
}
