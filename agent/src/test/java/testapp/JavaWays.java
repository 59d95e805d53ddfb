package testapp;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.AbstractActorWithStash;
import org.apache.pekko.actor.AbstractActorWithTimers;
import org.apache.pekko.actor.AbstractFSM;
import org.apache.pekko.actor.AbstractLoggingActor;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.UntypedAbstractActor;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.ExtensibleBehavior;
import org.apache.pekko.actor.typed.PostStop;
import org.apache.pekko.actor.typed.Signal;
import org.apache.pekko.actor.typed.TypedActorContext;
import org.apache.pekko.actor.typed.javadsl.AbstractBehavior;
import org.apache.pekko.actor.typed.javadsl.AbstractMatchingBehavior;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.BehaviorBuilder;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.japi.function.Predicate;
import org.apache.pekko.persistence.AbstractPersistentActor;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.javadsl.CommandHandlerWithReply;
import org.apache.pekko.persistence.typed.javadsl.EventHandler;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehavior;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehaviorWithEnforcedReplies;
import org.apache.pekko.persistence.typed.state.javadsl.DurableStateBehavior;

/** Each documented way to write an actor in Java, by the kind that it must get. */
final class JavaWays {
  private JavaWays() {}

  static Map<String, Supplier<Behavior<Object>>> typed() {
    Map<String, Supplier<Behavior<Object>>> ways = new LinkedHashMap<>();
    ways.put("Built", Built::create);
    ways.put("BuiltForAny", BuiltForAny::create);
    ways.put("BuiltWithTest", BuiltWithTest::create);
    ways.put("BuiltWithSignal", BuiltWithSignal::create);
    ways.put("BuiltOnAnothers", BuiltOnAnothers::create);
    ways.put("BuiltInSetUp", BuiltInSetUp::create);
    ways.put("Referred", () -> Behaviors.setup(Referred::start));
    ways.put("Lambda", Lambda::create);
    ways.put("LambdaWithSignal", LambdaWithSignal::create);
    ways.put("WithTimers", WithTimers::create);
    ways.put("WithStash", WithStash::create);
    ways.put("Extending", Extending::new);
    ways.put("ObjectOriented", () -> Behaviors.setup(ObjectOriented::new));
    if (JavaWays.class.getResource(
            "/org/apache/pekko/actor/typed/javadsl/AbstractMatchingBehavior.class")
        != null) {
      ways.put("Matching", MatchingMaker::create);
    }
    ways.put("Sourced", Sourced::new);
    ways.put("Replying", () -> Behaviors.setup(context -> new Replying()));
    ways.put("Durable", Durable::new);
    return ways;
  }

  static Map<String, Props> classic() {
    Map<String, Props> ways = new LinkedHashMap<>();
    ways.put("Plain", Props.create(Plain.class));
    ways.put("Created", Props.create(Created.class, Created::new));
    ways.put("Untyped", Props.create(Untyped.class));
    ways.put("Logging", Props.create(Logging.class));
    ways.put("Stashing", Props.create(Stashing.class));
    ways.put("Timing", Props.create(Timing.class));
    ways.put("Machine", Props.create(Machine.class));
    ways.put("Persistent", Props.create(Persistent.class));
    return ways;
  }

  /** Its handler has no class of the application's, as a Groovy closure has none. */
  static Behavior<Object> proxied() {
    Object handler =
        Proxy.newProxyInstance(
            JavaWays.class.getClassLoader(),
            new Class<?>[] {Dialect.typeOfHandlers()},
            (proxy, method, arguments) -> same(arguments[0]));
    return Dialect.receiveWith(handler);
  }

  private static Behavior<Object> same(Object message) {
    Unheard.hear(message);
    return Behaviors.same();
  }

  private static PersistenceId newId() {
    return PersistenceId.ofUniqueId(Scene.newId("way"));
  }

  static final class Built {
    static Behavior<Object> create() {
      return start().build();
    }

    static BehaviorBuilder<Object> start() {
      return Behaviors.receive(Object.class)
          .onMessageEquals("stop", () -> Behaviors.stopped())
          .onMessage(Note.class, note -> same(note));
    }

    static BehaviorBuilder<Object> common() {
      return Behaviors.receive(Object.class).onMessage(String.class, text -> Behaviors.stopped());
    }

    static Predicate<Note> anyNote() {
      return note -> true;
    }
  }

  static final class BuiltForAny {
    static Behavior<Object> create() {
      return Behaviors.receive(Object.class).onAnyMessage(message -> same(message)).build();
    }
  }

  static final class BuiltWithTest {
    static Behavior<Object> create() {
      return Behaviors.receive(Object.class)
          .onMessage(Note.class, Built.anyNote(), note -> same(note))
          .build();
    }
  }

  static final class BuiltWithSignal {
    static Behavior<Object> create() {
      return Behaviors.receive(Object.class)
          .onSignal(PostStop.class, signal -> Behaviors.same())
          .onMessage(Note.class, note -> same(note))
          .build();
    }
  }

  static final class BuiltOnAnothers {
    static Behavior<Object> create() {
      return Built.common().onMessage(Note.class, note -> same(note)).build();
    }
  }

  static final class BuiltInSetUp {
    static Behavior<Object> create() {
      return Behaviors.setup(
          context -> Behaviors.receive(Object.class).onAnyMessage(it -> same(it)).build());
    }
  }

  static final class Referred {
    static Behavior<Object> start(ActorContext<Object> context) {
      return Behaviors.receiveMessage(message -> same(message));
    }
  }

  static final class Lambda {
    static Behavior<Object> create() {
      return Behaviors.receiveMessage(message -> same(message));
    }
  }

  static final class LambdaWithSignal {
    static Behavior<Object> create() {
      return Behaviors.receive(
          (context, message) -> same(message), (context, signal) -> Behaviors.same());
    }
  }

  static final class WithTimers {
    static Behavior<Object> create() {
      return Behaviors.withTimers(timers -> Behaviors.receiveMessage(message -> same(message)));
    }
  }

  static final class WithStash {
    static Behavior<Object> create() {
      return Behaviors.withStash(
          1,
          stash ->
              Behaviors.receiveMessage(
                  first ->
                      stash.stash(first).unstashAll(Behaviors.receiveMessage(it -> same(it)))));
    }
  }

  static final class Extending extends ExtensibleBehavior<Object> {
    @Override
    public Behavior<Object> receive(TypedActorContext<Object> context, Object message) {
      return same(message);
    }

    @Override
    public Behavior<Object> receiveSignal(TypedActorContext<Object> context, Signal signal) {
      return Behaviors.same();
    }
  }

  static final class ObjectOriented extends AbstractBehavior<Object> {
    ObjectOriented(ActorContext<Object> context) {
      super(context);
    }

    @Override
    public org.apache.pekko.actor.typed.javadsl.Receive<Object> createReceive() {
      return newReceiveBuilder().onAnyMessage(message -> same(message)).build();
    }
  }

  static final class MatchingMaker {
    static Behavior<Object> create() {
      return Behaviors.setup(Matching::new);
    }
  }

  static final class Matching extends AbstractMatchingBehavior<Object> {
    Matching(ActorContext<Object> context) {
      super(context);
    }

    @Override
    public Behavior<Object> onMessage(Object message) {
      return same(message);
    }
  }

  static final class Sourced extends EventSourcedBehavior<Object, String, String> {
    Sourced() {
      super(newId());
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public CommandHandler<Object, String, String> commandHandler() {
      return (state, command) -> Effect().persist("event").thenRun(() -> Unheard.hear(command));
    }

    @Override
    public EventHandler<String, String> eventHandler() {
      return (state, event) -> event;
    }
  }

  static final class Replying
      extends EventSourcedBehaviorWithEnforcedReplies<Object, String, String> {
    Replying() {
      super(newId());
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public CommandHandlerWithReply<Object, String, String> commandHandler() {
      return (state, command) -> Effect().none().thenRun(() -> Unheard.hear(command)).thenNoReply();
    }

    @Override
    public EventHandler<String, String> eventHandler() {
      return (state, event) -> event;
    }
  }

  static final class Durable extends DurableStateBehavior<Object, String> {
    Durable() {
      super(newId());
    }

    @Override
    public String emptyState() {
      return "";
    }

    @Override
    public org.apache.pekko.persistence.typed.state.javadsl.CommandHandler<Object, String>
        commandHandler() {
      return (state, command) -> Effect().persist("state").thenRun(() -> Unheard.hear(command));
    }
  }

  static final class Plain extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(Unheard::hear).build();
    }
  }

  static final class Created extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(Unheard::hear).build();
    }
  }

  static final class Untyped extends UntypedAbstractActor {
    @Override
    public void onReceive(Object message) {
      Unheard.hear(message);
    }
  }

  static final class Logging extends AbstractLoggingActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(Unheard::hear).build();
    }
  }

  static final class Stashing extends AbstractActorWithStash {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchAny(
              first -> {
                stash();
                getContext().become(receiveBuilder().matchAny(Unheard::hear).build());
                unstashAll();
              })
          .build();
    }
  }

  static final class Timing extends AbstractActorWithTimers {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Note.class, note -> getTimers().startSingleTimer("it", note.id(), Duration.ZERO))
          .matchAny(id -> Unheard.hear(Asker.note((String) id)))
          .build();
    }
  }

  static final class Machine extends AbstractFSM<String, String> {
    Machine() {
      startWith("on", "");
      when(
          "on",
          matchAnyEvent(
              (event, data) -> {
                Unheard.hear(event);
                return stay();
              }));
      initialize();
    }
  }

  static final class Persistent extends AbstractPersistentActor {
    private final String id = newId().id();

    @Override
    public String persistenceId() {
      return id;
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder().matchAny(event -> {}).build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder().matchAny(it -> persist("event", event -> Unheard.hear(it))).build();
    }
  }
}
