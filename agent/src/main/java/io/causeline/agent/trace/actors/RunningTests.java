package io.causeline.agent.trace.actors;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.core.Frames;
import io.causeline.recorder.base.Privileged;
import io.causeline.wire.gate.GateRoll;
import io.causeline.wire.gate.TestEnd;
import io.causeline.wire.gate.TestName;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Under {@code gate}, names each thread after the test that it runs, and tells the gate when tests
 * and actor systems end. The woven code of test frameworks calls this.
 */
public final class RunningTests {
  /** A part of the unique id that JUnit's platform gives a test. */
  private static final Pattern SEGMENT = Pattern.compile("\\[([a-z-]+):([^]]*)]");

  private static final Pattern JUNIT_4 = Pattern.compile("(.*)\\(([^()]+)\\)", Pattern.DOTALL);

  /** A thread that waits for some tests may run others meanwhile. */
  private record Running(@Nullable TestName test, long begun, @Nullable Running outer) {}

  private static final ThreadLocal<@Nullable Running> RUNNING = new ThreadLocal<>();

  /** What the thread's maker was running. Only a thread that is made for one test may use it. */
  private static final ThreadLocal<@Nullable Running> OF_MAKER = new InheritableThreadLocal<>();

  private RunningTests() {}

  /** JUnit runs a test that has a time limit on a thread of its own. */
  public static void goOnInNewThread() {
    guarded(() -> use(OF_MAKER.get()));
  }

  public static void beginOnPlatform(Object descriptor) {
    guarded(() -> begin(ofUniqueId(String.valueOf(descriptor))));
  }

  public static void beginInJUnit4(Object description) {
    guarded(
        () -> {
          Matcher parts = JUNIT_4.matcher(String.valueOf(description));
          begin(parts.matches() ? new TestName(parts.group(2), parts.group(1)) : null);
        });
  }

  public static void beginInScalaTest(Object suite, String test) {
    guarded(() -> begin(new TestName(suite.getClass().getName(), test)));
  }

  public static void end() {
    guarded(
        () -> {
          Running ended = RUNNING.get();
          if (ended != null) {
            if (ended.test != null) {
              noteEnd(ended.test, ended.begun);
            }
            use(ended.outer);
          }
        });
  }

  /** The test that ends a system may well go on, as one of a failover does. */
  public static void endSystem() {
    guarded(() -> noteEnd(null, 0));
  }

  /** Null for an engine, and for a test of one that has no classes and methods. */
  static @Nullable TestName ofUniqueId(String id) {
    String suite = "";
    String test = "";
    for (Matcher segment = SEGMENT.matcher(id); segment.find(); ) {
      String value = URLDecoder.decode(segment.group(2), UTF_8);
      switch (segment.group(1)) {
        case "class", "class-template" -> suite = value;
        case "nested-class", "nested-class-template" -> suite += "$" + value;
        case "method", "test-template", "test-factory" -> test = value.replaceFirst("\\(.*", "");
        case "test-template-invocation", "dynamic-container", "dynamic-test" ->
            test += "[" + value.replace("#", "") + "]";
        default -> {}
      }
    }
    return suite.isEmpty() ? null : new TestName(suite, test);
  }

  private static void begin(@Nullable TestName test) {
    use(new Running(test, Math.max(0, Node.recorder().now()), RUNNING.get()));
  }

  private static void use(@Nullable Running next) {
    RUNNING.set(next);
    OF_MAKER.set(next);
    String name = next == null || next.test == null ? null : next.test.thread();
    Node.recorder().nameThread(Frames.current().context, name);
  }

  private static void noteEnd(@Nullable TestName test, long begun) {
    long now = Node.recorder().now();
    Privileged.run(
        () -> {
          String roll = System.getProperty(GateRoll.PROPERTY);
          if (roll != null && now > 0) {
            append(
                roll + TestEnd.SUFFIX,
                new TestEnd(ProcessHandle.current().pid(), begun, now, test));
          }
        });
  }

  private static void append(String file, TestEnd end) {
    try (var out = new FileOutputStream(file, true)) {
      out.write(end.line().getBytes(UTF_8));
    } catch (IOException e) {
      Node.warn("the gate will not know that a test has ended: " + e.getMessage());
    }
  }

  /** A test's name decides no verdict, so a failure here is no loss. */
  private static void guarded(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException failure) {
      Node.warn("the gate may not know a test's name: " + failure);
    }
  }
}
