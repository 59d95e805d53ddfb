package io.causeline.agent.trace;

import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.base.ClassBits;
import io.causeline.recorder.base.Direct;
import io.causeline.recorder.fields.StoredField;
import io.causeline.recorder.fields.Supertypes;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.TypeNames;
import io.causeline.wire.Unrecorded;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What each class of message means to the agent, and how to take a message out of its wrappers. */
public final class MessageClasses {
  /** The ways in which a message is treated. */
  public enum Kind {
    /** Any class that is not the framework's. It must come first. */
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
          Map.entry("actor.ReceiveTimeout", Kind.RECEIVE_TIMEOUT),
          Map.entry("actor.ReceiveTimeout$", Kind.RECEIVE_TIMEOUT),
          Map.entry("actor.ActorSelectionMessage", Kind.SELECTION));

  /** An application may send these from any thread, which is then a root. */
  private static final Set<String> STOPS = Set.of("actor.PoisonPill$", "actor.Kill$");

  private static final Set<String> SUPERVISION =
      Set.of("dispatch.sysmsg.Failed", "dispatch.sysmsg.Recreate", "dispatch.sysmsg.Resume");

  private static final List<String> SOCKET =
      List.of("io.Tcp$", "stream.impl.io.TcpConnectionStage$Write");

  private static final List<String> AROUND_WRITES =
      List.of(
          "pattern.CircuitBreaker$",
          "persistence.journal.AsyncWriteJournal$",
          "persistence.journal.japi.AsyncWriteJournal$");

  /** What a wrapper may call the field that holds its content. */
  private static final List<String> CONTENT_FIELDS =
      List.of("message", "msg", "_message", "event", "status", "c", "value");

  // A class's facts are its kind, these flags, and the offset of its content's field.
  private static final int KIND_MASK = 15;

  /** It has a field with a content. */
  private static final int HOLDS = 1 << 4;

  /** The content stands for the message. */
  private static final int WRAPS = 1 << 5;

  /** It is transport and nothing else, as a sharding envelope is. */
  private static final int PLAIN_WRAPPER = 1 << 6;

  /** The content may be a future's result. */
  private static final int HOLDS_TRY = 1 << 7;

  private static final int CARRIER = 1 << 8;
  private static final int REQUEST = 1 << 9;
  private static final int SOCKET_TRAFFIC = 1 << 10;
  private static final int COMMON = 1 << 11;
  private static final int PLUMBING = 1 << 12;
  private static final int OTHER_SPELLING = 1 << 13;
  private static final int SUCCESS = 1 << 14;
  private static final int FAILURE = 1 << 15;
  private static final int SOME = 1 << 16;
  private static final int LIST_CELL = 1 << 17;
  private static final int CONFIRMATION = 1 << 18;
  private static final int FAILED_WRITE = 1 << 19;
  private static final int JOURNAL_RESPONSE = 1 << 20;
  private static final int UPSERTED = 1 << 21;
  private static final int FAILED_STATUS = 1 << 22;
  private static final int WRITE_REQUEST = 1 << 23;

  /** It is no message, but a function that the framework has for a journal's futures. */
  private static final int JOURNALS_CODE = 1 << 24;

  private static final int OFFSET_SHIFT = 25;

  private static final Map<String, Integer> FLAGS_BY_NAME =
      Map.of(
          "scala.util.Success", SUCCESS,
          "scala.util.Failure", FAILURE,
          "scala.Some", SOME,
          "actor.Status$Failure", FAILED_STATUS,
          "scala.collection.immutable.$colon$colon", LIST_CELL,
          "persistence.JournalProtocol$WriteMessages", WRITE_REQUEST,
          "persistence.JournalProtocol$WriteMessageSuccess", CONFIRMATION,
          "persistence.JournalProtocol$WriteMessageRejected", FAILED_WRITE,
          "persistence.JournalProtocol$WriteMessageFailure", FAILED_WRITE);

  private static final Kind[] KINDS = Arrays.copyOf(Kind.values(), KIND_MASK + 1);
  private static final ClassBits FACTS = ClassFacts.bits(MessageClasses::factsOf);

  /** For a content that has no offset. */
  private static final ClassFacts<StoredField> CONTENTS =
      ClassFacts.from(type -> new StoredField(Objects.requireNonNull(contentField(type))));

  private MessageClasses() {}

  @DontInline // One copy of this serves all the hooks that a thread runs after it wakes.
  private static int factsAbout(Object message) {
    return FACTS.of(message);
  }

  @ForceInline
  public static Kind kindOf(Object message) {
    return KINDS[factsAbout(message) & KIND_MASK];
  }

  /** Whether the object's class is not the framework's. */
  @ForceInline
  public static boolean isApplications(Object message) {
    return isApplications(factsAbout(message));
  }

  @ForceInline
  private static boolean isApplications(int facts) {
    return (facts & KIND_MASK) == 0;
  }

  @ForceInline
  private static boolean has(Object message, int flags) {
    return (factsAbout(message) & flags) != 0;
  }

  /** The message if it is the application's, or else that of a plain wrapper; otherwise null. */
  @DontInline
  public static @Nullable Object applicationsIn(Object message) {
    int facts = factsAbout(message);
    if ((facts & PLAIN_WRAPPER) == 0) {
      return isApplications(facts) ? message : null;
    }
    Object content = contentOf(message, facts);
    return content != null && isApplications(content) ? content : null;
  }

  /** Whether it is the framework's, and is sent as it is, with no stamp of its own. */
  public static boolean isBareFrameworks(Object message) {
    Kind kind = kindOf(message);
    return kind == Kind.FRAMEWORK || (kind == Kind.INTERNAL && !has(message, CARRIER));
  }

  /** What a plain wrapper holds, or else the message itself. */
  @ForceInline
  public static Object outOfPlainWrapper(Object message) {
    int facts = factsAbout(message);
    Object content = (facts & PLAIN_WRAPPER) != 0 ? contentOf(message, facts) : null;
    return content == null ? message : content;
  }

  /** As {@code instanceof}, which searches all of a class's interfaces before it says no. */
  public static boolean isCarrier(@Nullable Object message) {
    return message != null && has(message, CARRIER);
  }

  /** The message that the application sent. A failed {@code StatusReply} stands for itself. */
  public static Object unwrap(Object message) {
    int facts = factsAbout(message);
    return (facts & WRAPS) != 0 ? unwrap(message, facts) : message;
  }

  @DontInline
  private static Object unwrap(Object message, int facts) {
    Object content = contentOf(message, facts);
    if (content == null) {
      return message;
    }
    if ((facts & HOLDS_TRY) != 0 && isTry(content)) {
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
    Object value = has(result, SUCCESS) ? contentOf(result) : result;
    return value == null ? null : unwrap(value);
  }

  /** What is directly inside a wrapper or a notice of non-delivery. */
  public static @Nullable Object contentOf(Object message) {
    int facts = factsAbout(message);
    return (facts & HOLDS) == 0 ? null : contentOf(message, facts);
  }

  @ForceInline
  private static @Nullable Object contentOf(Object message, int facts) {
    int offset = facts >>> OFFSET_SHIFT;
    return offset != 0
        ? Direct.referenceAt(message, offset)
        : CONTENTS.get(message.getClass()).in(message);
  }

  /** What to record as sent. No pattern matches the framework's own traffic, not even Object. */
  public static Object asRecorded(Object message) {
    return has(message, PLUMBING) ? BuiltIn.REQUEST : message;
  }

  /** Whether this is one of the framework's classes that applications send as their own. */
  public static boolean isCommon(Object message) {
    return has(message, COMMON);
  }

  public static boolean hasOtherSpelling(Object message) {
    return has(message, OTHER_SPELLING);
  }

  public static boolean isPillOrKill(Object message) {
    return STOPS.contains(Framework.nameOf(message.getClass()));
  }

  /** Whether one of the framework's services answers this at once. */
  public static boolean isRequest(Object message) {
    return has(message, REQUEST);
  }

  /** Whether this is the kind of thing that a TCP connection tells its stream. */
  public static boolean isSocketTraffic(Object message) {
    return has(message, SOCKET_TRAFFIC);
  }

  /** Whether this is a Scala future's result. */
  public static boolean isTry(@Nullable Object value) {
    return value != null && has(value, SUCCESS | FAILURE);
  }

  public static boolean isSome(Object option) {
    return has(option, SOME);
  }

  /** Whether this is a Scala list that is not empty. */
  static boolean isListCell(Object collection) {
    return has(collection, LIST_CELL);
  }

  public static boolean isFailure(Object value) {
    return has(value, FAILURE);
  }

  /** Whether the application declared the message's class, so that a rule could well name it. */
  public static boolean isDeclared(Object message) {
    return kindOf(message) == Kind.APPLICATION
        && !(message instanceof Throwable)
        && !Framework.isPlatform(message.getClass().getName());
  }

  public static boolean isWriteRequest(Object message) {
    return has(message, WRITE_REQUEST);
  }

  public static boolean isJournalsCode(Object function) {
    return has(function, JOURNALS_CODE);
  }

  /** Whether a thread with no past gives this no record and no past, as to a journal's reply. */
  @SuppressWarnings("EnumOrdinal")
  public static boolean isPastlessReply(Object message) {
    int flags = KIND_MASK | PLUMBING | HOLDS | CARRIER | REQUEST | COMMON;
    return (factsAbout(message) & flags) == (Kind.INTERNAL.ordinal() | PLUMBING);
  }

  /** Whether a journal says by this that it has not made a write. */
  public static boolean isFailedWrite(Object message) {
    return has(message, FAILED_WRITE);
  }

  /** Whether a journal says by this that it has written an event. */
  public static boolean isConfirmation(Object message) {
    return has(message, CONFIRMATION);
  }

  /** Whether this holds a journal's reply to a typed actor. */
  public static boolean isJournalResponse(Object message) {
    return has(message, JOURNAL_RESPONSE);
  }

  /** Whether this says that a durable state is stored. */
  public static boolean isUpserted(Object message) {
    return has(message, UPSERTED);
  }

  /** Whether this tells a parent of a failure, or a child of what its parent has decided. */
  public static boolean isSupervision(Object message) {
    return SUPERVISION.contains(Framework.nameOf(message.getClass()));
  }

  public static boolean isChildsFailure(Object message) {
    return Framework.nameOf(message.getClass()).equals("dispatch.sysmsg.Failed");
  }

  public static boolean isRestart(Object message) {
    return Framework.nameOf(message.getClass()).equals("dispatch.sysmsg.Recreate");
  }

  public static boolean isFailedStatus(Object message) {
    return has(message, FAILED_STATUS);
  }

  public static boolean isStopRequest(Object message) {
    return Framework.nameOf(message.getClass()).equals("dispatch.sysmsg.Terminate");
  }

  /** Whether this tells an actor to repeat its unconfirmed deliveries. */
  public static boolean isRedelivery(Object message) {
    return Framework.nameOf(message.getClass())
        .equals("persistence.AtLeastOnceDelivery$Internal$RedeliveryTick$");
  }

  public static boolean isPublishedEvent(Object message) {
    return Framework.nameOf(message.getClass())
        .equals("persistence.typed.internal.PublishedEventImpl");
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

  @SuppressWarnings("EnumOrdinal")
  private static int factsOf(Class<?> type) {
    List<String> ancestry = Supertypes.namesOf(type);
    String name = Framework.nameOf(type);
    Kind kind = classify(type, ancestry);
    boolean common =
        !TypeNames.belowRoot(type.getName()).isEmpty()
            && !Unrecorded.FRAMEWORKS_LETTER.has(ancestry);
    int facts =
        kind.ordinal() | FLAGS_BY_NAME.getOrDefault(name.isEmpty() ? type.getName() : name, 0);
    facts |= Carrier.class.isAssignableFrom(type) ? CARRIER : 0;
    facts |=
        FrameworkRole.isRequest(type)
            ? REQUEST
            : Framework.startsWithAny(name, SOCKET) ? SOCKET_TRAFFIC : 0;
    facts |= Framework.startsWithAny(name, AROUND_WRITES) ? JOURNALS_CODE : 0;
    facts |= common ? COMMON : 0;
    facts |= Unrecorded.OWN_TRAFFIC.has(ancestry) ? PLUMBING : 0;
    facts |= Spellings.hasOtherSpelling(type) ? OTHER_SPELLING : 0;
    facts |= name.endsWith("InternalProtocol$JournalResponse") ? JOURNAL_RESPONSE : 0;
    facts |= name.endsWith("InternalProtocol$UpsertSuccess$") ? UPSERTED : 0;
    boolean holds =
        switch (kind) {
          case WRAPPER, ADAPTER, SELECTION, TIMER, UNDELIVERED -> true;
          default -> (facts & SUCCESS) != 0;
        };
    Field content = holds ? contentField(type) : null;
    return content == null ? facts : withContent(facts, kind, content);
  }

  private static int withContent(int facts, Kind kind, Field content) {
    boolean holdsTry = kind == Kind.ADAPTER || content.getName().equals("status");
    int offset = new StoredField(content).referenceOffset();
    return facts
        | HOLDS
        | (holdsTry ? HOLDS_TRY : 0)
        | (kind != Kind.APPLICATION && kind != Kind.UNDELIVERED ? WRAPS : 0)
        | (kind == Kind.WRAPPER && !holdsTry && (facts & OTHER_SPELLING) == 0 ? PLAIN_WRAPPER : 0)
        | (offset >>> (Integer.SIZE - OFFSET_SHIFT) == 0 ? offset << OFFSET_SHIFT : 0);
  }
}
