package io.causeline.dispatch;

import io.causeline.workload.Message;
import java.util.Map;
import java.util.Objects;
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
record Tag(long truthId, boolean fromTimer, @Nullable ActorRef<Message> replyTo) {
  private static final Map<Identity, Tag> IN_FLIGHT = new ConcurrentHashMap<>();

  private record Identity(Message message) {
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

  Message attachTo(Message message) {
    IN_FLIGHT.put(new Identity(message), this);
    return message;
  }

  /** Takes the tag off a message that is being handled, or is leaving this JVM. */
  static Tag detachFrom(Message message) {
    return Objects.requireNonNull(IN_FLIGHT.remove(new Identity(message)));
  }
}
