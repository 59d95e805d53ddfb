package io.causeline.agent.kafka;

import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.fetched.Element;
import io.causeline.agent.trace.fetched.KafkaPoll;
import org.jspecify.annotations.Nullable;

/**
 * The deserializing of one Kafka record. That is a read only if a deserializer sends or waits, or
 * if {@code poll} throws its failure. A record that is handed over later is read again then.
 */
public final class KafkaParse implements Runnable {
  /** A client may keep a failure for its next poll. */
  private static final IdentityTable<Element> FAILURES = new IdentityTable<>();

  private final KafkaPoll poll;
  private final Object[] arguments;
  private final Frame frame = Frames.current().top();

  /** What the frame had put off already, as an outer poll's interceptor may have. */
  private @Nullable Runnable outer;

  private boolean isRead;

  private KafkaParse(KafkaPoll poll, Object[] arguments) {
    this.poll = poll;
    this.arguments = arguments;
  }

  /** Of these arguments of {@code parseRecord}, the raw record is the last. */
  public static @Nullable KafkaParse begin(Object[] arguments) {
    KafkaPoll poll = KafkaPoll.parse(arguments[arguments.length - 1]);
    if (poll == null) {
      return null;
    }
    KafkaParse parse = new KafkaParse(poll, arguments);
    if (parse.frame.isRecorded() && parse.frame.activation() == null) {
      parse.frame.open();
    }
    parse.outer = parse.frame.swapDeferred(parse);
    return parse;
  }

  /** Records the read, since a deserializer acts. */
  @Override
  public void run() {
    isRead = true;
    if (outer != null) {
      outer.run();
    }
    element().readInOpen(frame);
  }

  public void end(@Nullable Throwable failure) {
    if (!isRead) {
      frame.swapDeferred(outer);
    }
    if (failure != null) {
      Element element = element();
      FAILURES.update(failure, earlier -> element);
    }
  }

  /** Notes that {@code poll} throws this. The connector's actor passes it on by a message. */
  public static void handOver(Throwable failure) {
    Element element = FAILURES.get(failure);
    Frame frame = Frames.current().top();
    if (element != null && frame.isFrameworks()) {
      frame.swapDeferred(() -> element.readInOpen(frame));
    } else if (element != null) {
      element.readIn(frame, false);
    }
  }

  private Element element() {
    boolean first = arguments[0].getClass().getSimpleName().endsWith("Partition");
    Object partition = arguments[first ? 0 : 1];
    return poll.elementAt(
        (String) Reflect.call(partition, "topic"),
        (Integer) Reflect.call(partition, "partition"),
        (Long) Reflect.call(arguments[arguments.length - 1], "offset"),
        0);
  }
}
