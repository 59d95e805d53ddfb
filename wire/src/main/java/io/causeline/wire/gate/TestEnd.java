package io.causeline.wire.gate;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A line of the file in which JVMs under {@code gate} say when tests and actor systems end.
 *
 * @param begun when this run of the test began, or 0 if cluster time was not known yet
 * @param micros of cluster time
 * @param test null for the end of an actor system, or of the JVM
 */
public record TestEnd(long process, long begun, long micros, @Nullable TestName test) {
  /** The file's name is that of the {@link GateRoll}, with this after it. */
  public static final String SUFFIX = "-ends";

  private static final Pattern LINE =
      Pattern.compile("(\\d{1,18}) (\\d{1,18}) (\\d{1,18}) (.*)", Pattern.DOTALL);

  /** Null for a line that was cut off. */
  public static @Nullable TestEnd parse(String line) {
    Matcher parts = LINE.matcher(line);
    TestName test = parts.matches() ? TestName.ofThread(parts.group(4)) : null;
    return test != null || (parts.matches() && parts.group(4).equals("system"))
        ? new TestEnd(
            Long.parseLong(parts.group(1)),
            Long.parseLong(parts.group(2)),
            Long.parseLong(parts.group(3)),
            test)
        : null;
  }

  public String line() {
    return process
        + " "
        + begun
        + " "
        + micros
        + " "
        + (test == null ? "system" : test.thread())
        + "\n";
  }
}
