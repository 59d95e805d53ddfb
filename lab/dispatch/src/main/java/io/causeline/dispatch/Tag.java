package io.causeline.dispatch;

import io.causeline.workload.Message;
import io.causeline.workload.TextIds;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.pekko.actor.typed.ActorRef;
import org.jspecify.annotations.Nullable;

/**
 * What travels with a message besides its fields. It is kept beside the message object, so that the
 * domain's records stay free of both the runtime and the ground truth.
 *
 * @param truthId the message's send in the ground truth, or the set-up of the timer that sends it
 * @param replyTo who asked, if the message is a request
 */
record Tag(Message message, long truthId, boolean fromTimer, @Nullable ActorRef<Object> replyTo) {
  private static final Map<Identity, Tag> IN_FLIGHT = new ConcurrentHashMap<>();

  /** Whether actors are told a message's twin with text ids. It is set before any is made. */
  static volatile boolean textIds;

  private record Identity(Object message) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof Identity identity && identity.message == message;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(message);
    }
  }

  /** Returns the object to tell. */
  Object attach() {
    Object told = asTold(message);
    IN_FLIGHT.put(new Identity(told), this);
    return told;
  }

  static Object asTold(Message message) {
    return textIds ? TextIds.of(message) : message;
  }

  static Message messageOf(Object told) {
    return told instanceof Message plain
        ? plain
        : Objects.requireNonNull(IN_FLIGHT.get(new Identity(told))).message;
  }

  /** Takes the tag off a message that is being handled, or is leaving this JVM. */
  static Tag detachFrom(Object told) {
    return detachIfAny(told).orElseThrow();
  }

  static Optional<Tag> detachIfAny(Object told) {
    return Optional.ofNullable(IN_FLIGHT.remove(new Identity(told)));
  }
}
