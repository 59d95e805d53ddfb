package io.causeline.report;

import java.util.Set;

/** Tells the messages that an application writes from those that only carry its work along. */
public final class BuiltIns {
  /** Their names are built in, but the application sends them. */
  private static final Set<String> CROSSINGS =
      Set.of(
          "(journal event)",
          "(Kafka record)",
          "(HTTP request)",
          "(HTTP response)",
          "(gRPC request)",
          "(gRPC response)");

  private BuiltIns() {}

  /** Whether it is the send or the receive of a callback, a completion, a timer or the like. */
  public static boolean isNameless(Event event) {
    String message = event.message();
    return (event.kind() == Event.Kind.SEND || event.kind() == Event.Kind.RECEIVE)
        && (message == null || (message.startsWith("(") && !isCrossing(event)));
  }

  public static boolean isCrossing(Event event) {
    return event.message() != null && CROSSINGS.contains(event.message());
  }

  /** Whether the application has sent, written or persisted something of its own. */
  public static boolean isOwnSend(Event event) {
    return event.kind() == Event.Kind.PERSIST
        || (event.kind() == Event.Kind.SEND && !isNameless(event));
  }
}
