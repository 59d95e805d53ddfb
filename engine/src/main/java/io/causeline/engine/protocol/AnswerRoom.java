package io.causeline.engine.protocol;

/** The heap that the records of some {@link Reply}s may take together. One thread uses it. */
public final class AnswerRoom {
  private final long bytesMax;
  private long bytes;

  public AnswerRoom(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  public void add(Vertex record) {
    bytes += record.heapBytes();
  }

  public boolean isFull() {
    return bytes >= bytesMax;
  }

  /**
   * Records that only spare a further question get half, so that those which were asked for fit.
   */
  public boolean hasSpare() {
    return bytes < bytesMax / 2;
  }
}
