package testapp;

import com.typesafe.config.Config;
import java.util.Comparator;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.dispatch.Envelope;
import org.apache.pekko.dispatch.MailboxType;
import org.apache.pekko.dispatch.MessageQueue;
import org.apache.pekko.dispatch.UnboundedStablePriorityMailbox;
import scala.Option;

/** Mailboxes of an application's own. */
public final class Mailboxes {
  private Mailboxes() {}

  /** Keeps the order of equals. */
  public static final class Priority extends UnboundedStablePriorityMailbox {
    public Priority(ActorSystem.Settings settings, Config config) {
      super(Comparator.comparing(envelope -> envelope.message().getClass().getName()));
    }
  }

  /** Stores only the message and its sender, as a durable mailbox does. */
  public static final class Rebuilding implements MailboxType {
    public Rebuilding(ActorSystem.Settings settings, Config config) {}

    @Override
    public MessageQueue create(Option<ActorRef> owner, Option<ActorSystem> system) {
      Queue<Map.Entry<Object, ActorRef>> stored = new ConcurrentLinkedQueue<>();
      return new MessageQueue() {
        @Override
        public void enqueue(ActorRef receiver, Envelope envelope) {
          stored.add(Map.entry(envelope.message(), envelope.sender()));
        }

        @Override
        public Envelope dequeue() {
          Map.Entry<Object, ActorRef> next = stored.poll();
          return next == null ? null : Envelope.apply(next.getKey(), next.getValue(), system.get());
        }

        @Override
        public int numberOfMessages() {
          return stored.size();
        }

        @Override
        public boolean hasMessages() {
          return !stored.isEmpty();
        }

        @Override
        public void cleanUp(ActorRef actor, MessageQueue deadLetters) {}
      };
    }
  }
}
