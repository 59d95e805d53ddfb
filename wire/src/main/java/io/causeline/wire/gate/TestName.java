package io.causeline.wire.gate;

import io.causeline.wire.Values;
import org.jspecify.annotations.Nullable;

/**
 * A test that runs under {@code gate}. While it does, its thread is recorded under this name.
 *
 * @param suite the binary name of its class
 * @param test empty for what the class does before and after its tests
 */
public record TestName(String suite, String test) {
  private static final String MARK = "test ";

  /** A thread's name must not be abridged, and a line of the gate's file must stay one. */
  public TestName {
    test = test.replaceAll("\\p{Cntrl}", " ");
    int room = Math.max(0, Values.TEXT_MAX - MARK.length() - suite.length() - 1);
    test = test.length() <= room ? test : test.substring(0, room);
  }

  /** Null unless it is the {@link #thread} of one. */
  public static @Nullable TestName ofThread(@Nullable String thread) {
    int split = thread == null || !thread.startsWith(MARK) ? -1 : thread.indexOf('#');
    return thread == null || split < 0
        ? null
        : new TestName(thread.substring(MARK.length(), split), thread.substring(split + 1));
  }

  public String thread() {
    return MARK + suite + "#" + test;
  }

  /** As {@code CartTest.adjustsQuantity}. */
  @Override
  public String toString() {
    return suite.substring(suite.lastIndexOf('.') + 1) + (test.isEmpty() ? "" : "." + test);
  }
}
