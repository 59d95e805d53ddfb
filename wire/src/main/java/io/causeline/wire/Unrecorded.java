package io.causeline.wire;

import static io.causeline.wire.EventKind.DEAD_LETTER;
import static io.causeline.wire.EventKind.PERSIST;
import static io.causeline.wire.EventKind.RECEIVE;
import static io.causeline.wire.EventKind.SEND;
import static io.causeline.wire.EventKind.UNHANDLED;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The one list of the framework's classes for which some event is not recorded. The agent records
 * by it, and {@code rules check --classpath} refuses by it.
 *
 * <p>Names begin below the root package. A whole name includes subtypes, a closing {@code *} is any
 * text, and a leading {@code !} makes an exception.
 */
@SuppressWarnings("ImmutableEnumChecker") // Set.of and List.of cannot be changed.
public enum Unrecorded {
  WRAPPER(
      "rules see the message inside it, so name that",
      Set.of(SEND, RECEIVE, UNHANDLED, DEAD_LETTER),
      "actor.WrappedMessage",
      "!actor.AllDeadLetters",
      "routing.RouterEnvelope",
      "pattern.StatusReply",
      "pattern.StatusReply$Success$",
      "actor.Status$Success",
      "actor.ActorSelectionMessage",
      "actor.typed.internal.AdaptMessage",
      "actor.typed.internal.AdaptWithRegisteredMessageAdapter",
      "actor.typed.internal.pubsub.TopicImpl$Publish",
      "actor.typed.internal.pubsub.TopicImpl$MessagePublished",
      "actor.typed.pubsub.Topic$Publish$",
      "actor.typed.eventstream.EventStream$Publish",
      "cluster.pubsub.DistributedPubSubMediator$Internal$SendToOneSubscriber",
      "cluster.client.ClusterClient$Send",
      "cluster.client.ClusterClient$SendToAll",
      "cluster.client.ClusterClient$Publish",
      "persistence.typed.internal.InternalProtocol$IncomingCommand",
      "persistence.typed.state.internal.InternalProtocol$IncomingCommand",
      "remote.artery.ReusableOutboundEnvelope"),

  TAGGED(
      "rules see the event inside it, so name that", Set.of(PERSIST), "persistence.journal.Tagged"),

  ERROR_TEXT(
      "write 'StatusReply.Error(message: m)'",
      Set.of(SEND, RECEIVE, UNHANDLED, DEAD_LETTER),
      "pattern.StatusReply$ErrorMessage"),

  TIMER(
      "rules see the timer's own message, so name that",
      Set.of(SEND, RECEIVE, UNHANDLED, DEAD_LETTER),
      "actor.TimerSchedulerImpl$*",
      "actor.typed.internal.TimerSchedulerImpl$*",
      "actor.FSM$Timer*",
      "actor.FSM$TimeoutMarker*",
      "persistence.fsm.PersistentFSM$Timer*",
      "persistence.fsm.PersistentFSM$TimeoutMarker*"),

  UNDELIVERED(
      "write 'dead letter Type'",
      Set.of(SEND, DEAD_LETTER),
      "actor.DeadLetter",
      "actor.Dropped",
      "actor.SuppressedDeadLetter"),

  LOG("writing to the log is no send", Set.of(SEND), "event.Logging$*"),

  SIGNAL(
      "a signal is no message; write 'stops', 'fails' or 'Terminated', or name what its handler sends",
      Set.of(SEND, RECEIVE, UNHANDLED, DEAD_LETTER),
      "actor.typed.Signal"),

  JOURNAL_REPLY(
      "what a journal or a snapshot store tells an actor is no step; write 'persists', or name what its handler sends",
      Set.of(RECEIVE, UNHANDLED),
      "persistence.*",
      "!persistence.query.*",
      "!persistence.fsm.*",
      "!persistence.AtLeastOnceDelivery$UnconfirmedWarning",
      "!persistence.typed.internal.PublishedEventImpl"),

  CONTROL(
      "the framework handles it for the actor, so it is no step; name its send, or write 'stops' or 'fails'",
      Set.of(RECEIVE, UNHANDLED),
      "dispatch.sysmsg.*",
      "actor.PoisonPill*",
      "actor.Kill*",
      "actor.Identify",
      "actor.AddressTerminated",
      "actor.typed.internal.PoisonPill*",
      "actor.typed.internal.RestartSupervisor$*",
      "actor.typed.internal.adapter.GuardianStartupBehavior$*"),

  OWN_TRAFFIC(
      "what the framework sends to its journals, supervisors and streams, and they to it, is no send",
      Set.of(SEND),
      "persistence.*",
      "!persistence.query.*",
      "!persistence.fsm.*",
      "!persistence.AtLeastOnceDelivery$Unconfirmed*",
      "dispatch.sysmsg.*",
      "actor.typed.internal.RestartSupervisor$*",
      "stream.impl.*",
      "actor.UnhandledMessage"),

  /** All but the classes that applications send as their own messages. */
  FRAMEWORKS_LETTER(
      "of the framework's messages, only Done, NotUsed, Status and StatusReply count as dead letters",
      Set.of(DEAD_LETTER),
      "*",
      "!Done$*",
      "!NotUsed$*",
      "!pattern.StatusReply*",
      "!actor.Status$*");

  /** Tells the author of a rule why, or what to write instead. */
  public final String cause;

  private final Set<EventKind> events;
  private final List<String> classes;

  Unrecorded(String cause, Set<EventKind> events, String... classes) {
    this.cause = cause;
    this.events = events;
    this.classes = List.of(classes);
  }

  /**
   * Why such an event is not recorded, or null if it is.
   *
   * @param ancestry the binary names of the message's class and then of its supertypes
   */
  public static @Nullable Unrecorded of(EventKind event, List<String> ancestry) {
    for (Unrecorded group : values()) {
      if (group.events.contains(event) && group.has(ancestry)) {
        return TypeNames.isFailedReply(ancestry.get(0)) ? null : group;
      }
    }
    return null;
  }

  /** No class of the application's is in any group, whatever it extends. */
  public boolean has(List<String> ancestry) {
    List<String> names = ancestry.stream().map(TypeNames::belowRoot).toList();
    boolean found = false;
    for (String entry : names.get(0).isEmpty() ? List.<String>of() : classes) {
      if (entry.startsWith("!") && fits(entry.substring(1), names)) {
        return false;
      }
      found |= fits(entry, names);
    }
    return found;
  }

  private static boolean fits(String entry, List<String> names) {
    return entry.endsWith("*") ? Glob.matches(entry, names.get(0)) : names.contains(entry);
  }
}
