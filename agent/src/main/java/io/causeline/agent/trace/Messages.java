package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.StoredField;
import io.causeline.recorder.Supertypes;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.TypeNames;
import io.causeline.wire.Unrecorded;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What each class of message means to the agent, and how to take a message out of its wrappers. */
public final class Messages {
  /** The ways in which a message is treated. */
  public enum Kind {
    /** Any class that is not the framework's. */
    APPLICATION,
    /** The framework's, and a step like any other when an application actor handles it. */
    FRAMEWORK,
    /** Transport around the message that counts. */
    WRAPPER,
    /** A typed actor's note to adapt a message before handling it. */
    ADAPTER,
    /** Stands for a timer's message, which the actor looks up or discards. */
    TIMER,
    /** Handled inside an actor, but no step: journal replies and lifecycle signals. */
    INTERNAL,
    /** A log line. Writing one is no send. */
    LOG,
    TERMINATED,
    RECEIVE_TIMEOUT,
    SELECTION,
    /** Says that the message inside was not delivered. */
    UNDELIVERED
  }

  private static final Map<String, Kind> BY_NAME =
      Map.ofEntries(
          Map.entry("actor.typed.internal.AdaptMessage", Kind.ADAPTER),
          Map.entry("actor.Terminated", Kind.TERMINATED),
          Map.entry("actor.ReceiveTimeout$", Kind.RECEIVE_TIMEOUT),
          Map.entry("actor.ActorSelectionMessage", Kind.SELECTION));

  /** An application may send these from any thread, which is then a root. */
  private static final Set<String> STOPS = Set.of("actor.PoisonPill$", "actor.Kill$");

  private static final Set<String> SUPERVISION =
      Set.of("dispatch.sysmsg.Failed", "dispatch.sysmsg.Recreate", "dispatch.sysmsg.Resume");

  private static final List<String> SOCKET =
      List.of("io.Tcp$", "stream.impl.io.TcpConnectionStage$Write");

  /** What a wrapper may call the field that holds its content. */
  private static final List<String> CONTENT_FIELDS =
      List.of("message", "msg", "_message", "event", "status", "c", "value");

  /**
   * @param wraps whether the content stands for the message
   * @param plainWrapper whether it is transport and nothing else, as a sharding envelope is
   * @param holdsTry whether the content may be a future's result
   */
  private record Type(
      Kind kind,
      @Nullable StoredField content,
      boolean wraps,
      boolean plainWrapper,
      boolean carrier,
      boolean holdsTry,
      boolean request,
      boolean socketTraffic,
      boolean common,
      boolean plumbing) {}

  private static final ClassFacts<Type> TYPES = ClassFacts.from(Messages::typeOf);

  private Messages() {}

  @ForceInline
  public static Kind kindOf(Object message) {
    return TYPES.get(message.getClass()).kind();
  }

  /** The message if it is the application's, or else that of a plain wrapper; otherwise null. */
  @DontInline
  static @Nullable Object applicationsIn(Object message) {
    Type type = TYPES.get(message.getClass());
    if (!type.plainWrapper()) {
      return type.kind() == Kind.APPLICATION ? message : null;
    }
    Object content = Objects.requireNonNull(type.content()).in(message);
    return content != null && kindOf(content) == Kind.APPLICATION ? content : null;
  }

  /** What a plain wrapper holds, or else the message itself. */
  @ForceInline
  static Object outOfPlainWrapper(Object message) {
    Type type = TYPES.get(message.getClass());
    Object content =
        type.plainWrapper() ? Objects.requireNonNull(type.content()).in(message) : null;
    return content == null ? message : content;
  }

  /** As {@code instanceof}, which searches all of a class's interfaces before it says no. */
  public static boolean isCarrier(@Nullable Object message) {
    return message != null && TYPES.get(message.getClass()).carrier();
  }

  /** The message that the application sent. A failed {@code StatusReply} stands for itself. */
  public static Object unwrap(Object message) {
    Type type = TYPES.get(message.getClass());
    return type.wraps() ? unwrap(message, type) : message;
  }

  @DontInline
  private static Object unwrap(Object message, Type type) {
    Object content = Objects.requireNonNull(type.content()).in(message);
    if (content == null) {
      return message;
    }
    if (type.holdsTry() && isTry(content)) {
      Object value = valueOf(content);
      return value == null || value == content ? message : value;
    }
    return unwrap(content);
  }

  /** What a future's result stands for: the unwrapped value of a success, else the result. */
  public static @Nullable Object valueOf(@Nullable Object result) {
    if (result == null) {
      return null;
    }
    Object value = isSuccess(result.getClass()) ? contentOf(result) : result;
    return value == null ? null : unwrap(value);
  }

  /** What is directly inside a wrapper or a notice of non-delivery. */
  public static @Nullable Object contentOf(Object message) {
    StoredField content = TYPES.get(message.getClass()).content();
    return content == null ? null : content.in(message);
  }

  /** What to record as sent. No pattern matches the framework's own traffic, not even Object. */
  static Object asRecorded(Object message) {
    return TYPES.get(message.getClass()).plumbing() ? BuiltIn.REQUEST : message;
  }

  /** Whether this is one of the framework's classes that applications send as their own. */
  static boolean isCommon(Object message) {
    return TYPES.get(message.getClass()).common();
  }

  static boolean isPillOrKill(Object message) {
    return STOPS.contains(Framework.nameOf(message.getClass()));
  }

  /** Whether one of the framework's services answers this at once. */
  static boolean isRequest(Object message) {
    return TYPES.get(message.getClass()).request();
  }

  /** Whether this is the kind of thing that a TCP connection tells its stream. */
  public static boolean isSocketTraffic(Object message) {
    return TYPES.get(message.getClass()).socketTraffic();
  }

  /** Whether this is a Scala future's result. */
  public static boolean isTry(@Nullable Object value) {
    return value != null && (isSuccess(value.getClass()) || isFailure(value));
  }

  public static boolean isSome(Object option) {
    return option.getClass().getName().equals("scala.Some");
  }

  public static boolean isFailure(Object value) {
    return value.getClass().getName().equals("scala.util.Failure");
  }

  /** Whether the application declared the message's class, so that a rule could well name it. */
  static boolean isDeclared(Object message) {
    return kindOf(message) == Kind.APPLICATION
        && !(message instanceof Throwable)
        && !Framework.isPlatform(message.getClass().getName());
  }

  /** Whether a journal says by this that it has not made a write. */
  static boolean isFailedWrite(Object message) {
    String name = Framework.nameOf(message.getClass());
    return name.equals("persistence.JournalProtocol$WriteMessageRejected")
        || name.equals("persistence.JournalProtocol$WriteMessageFailure");
  }

  /** Whether this tells a parent of a failure, or a child of what its parent has decided. */
  static boolean isSupervision(Object message) {
    return SUPERVISION.contains(Framework.nameOf(message.getClass()));
  }

  static boolean isStopRequest(Object message) {
    return Framework.nameOf(message.getClass()).equals("dispatch.sysmsg.Terminate");
  }

  /** Whether this tells an actor to repeat its unconfirmed deliveries. */
  static boolean isRedelivery(Object message) {
    return Framework.nameOf(message.getClass())
        .equals("persistence.AtLeastOnceDelivery$Internal$RedeliveryTick$");
  }

  private static boolean isSuccess(Class<?> type) {
    return type.getName().equals("scala.util.Success");
  }

  private static Kind classify(Class<?> type, List<String> ancestry) {
    if (type == BuiltIn.class) {
      return Kind.FRAMEWORK;
    }
    String name = Framework.nameOf(type);
    Kind named = BY_NAME.get(name);
    if (name.isEmpty()) {
      return Kind.APPLICATION;
    } else if (named != null) {
      return named;
    } else if (Unrecorded.UNDELIVERED.has(ancestry)) {
      return Kind.UNDELIVERED;
    } else if (Unrecorded.TIMER.has(ancestry)) {
      return Kind.TIMER;
    } else if (Unrecorded.LOG.has(ancestry)) {
      return Kind.LOG;
    } else if (Unrecorded.WRAPPER.has(ancestry)) {
      return Kind.WRAPPER;
    }
    return Unrecorded.JOURNAL_REPLY.has(ancestry) || Unrecorded.CONTROL.has(ancestry)
        ? Kind.INTERNAL
        : Kind.FRAMEWORK;
  }

  private static @Nullable Field contentField(Class<?> type) {
    for (Field field : type.getDeclaredFields()) {
      if (CONTENT_FIELDS.contains(field.getName())) {
        field.setAccessible(true);
        return field;
      }
    }
    return null;
  }

  private static Type typeOf(Class<?> type) {
    List<String> ancestry = Supertypes.namesOf(type);
    Kind kind = classify(type, ancestry);
    boolean holds =
        switch (kind) {
          case WRAPPER, ADAPTER, SELECTION, TIMER, UNDELIVERED -> true;
          default -> isSuccess(type);
        };
    Field content = holds ? contentField(type) : null;
    boolean holdsTry =
        kind == Kind.ADAPTER || (content != null && content.getName().equals("status"));
    return new Type(
        kind,
        content == null ? null : new StoredField(content),
        content != null && kind != Kind.APPLICATION && kind != Kind.UNDELIVERED,
        content != null && kind == Kind.WRAPPER && !holdsTry && !Omissions.hasOtherSpelling(type),
        Carrier.class.isAssignableFrom(type),
        holdsTry,
        Conduct.isRequest(type),
        Framework.startsWithAny(Framework.nameOf(type), SOCKET) && !Conduct.isRequest(type),
        !TypeNames.belowRoot(type.getName()).isEmpty()
            && !Unrecorded.FRAMEWORKS_LETTER.has(ancestry),
        Unrecorded.OWN_TRAFFIC.has(ancestry));
  }
}
