import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.persistence.typed.RecoveryCompleted;
import org.apache.pekko.persistence.typed.javadsl.SignalHandler;

/**
 * For each Pay, a till spawns a persistent actor, which sends a Release once it has recovered. Its
 * set-up first greets the desk, unless the property "silent" is true. The arguments are {@link Fleet}'s.
 */
public class Spawner {
  public static class Parcel extends Fleet.Account {
    private final String key;

    Parcel(String key) {
      super(key, key);
      this.key = key;
    }

    @Override
    public SignalHandler<Integer> signalHandler() {
      return newSignalHandlerBuilder()
          .onSignal(RecoveryCompleted.instance(), count -> Fleet.go(key, "-", "Release@own:dock"))
          .build();
    }
  }

  static Behavior<Object> parcel(String key) {
    return Boolean.getBoolean("silent") ? new Parcel(key) : Behaviors.setup(context -> {
      Fleet.desk.tell("hello", null);
      return new Parcel(key);
    });
  }

  public static void main(String[] arguments) throws Exception {
    Fleet.node = arguments[0];
    Fleet.start(arguments[1], arguments[2], arguments[3]);
    Fleet.OWN.put("own:till", Adapter.toClassic(Adapter.spawn(Fleet.system,
        Behaviors.<Fleet.Step>receive((context, pay) -> {
          context.spawn(parcel(pay.k()), pay.k());
          return Behaviors.same();
        }), "till")));
    System.out.println("spawner");
    new java.io.BufferedReader(new java.io.InputStreamReader(System.in)).lines()
        .forEach(key -> Fleet.go(key, "-", "Pay@own:till"));
  }
}
