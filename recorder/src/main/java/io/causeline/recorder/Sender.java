package io.causeline.recorder;

import java.io.IOException;

/** A background thread that drains and ships for any number of recorders. */
public final class Sender implements AutoCloseable {
  public static Sender start() throws IOException {
    return new Sender();
  }

  /** Returns at once, and connects in the background. */
  public Recorder open(RecorderConfig config) throws IOException {
    return new Recorder();
  }

  /** Closes every recorder, within half a second in all, and ends the thread. */
  @Override
  public void close() {}
}
