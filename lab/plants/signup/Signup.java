import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Checks a new user, stores the account and the profile, and sends a welcome. */
public final class Signup {
  record Register(int user) {}

  record Screen(int user) {}

  record Cleared(int user) {}

  record SaveAccount(int user) {}

  record AccountSaved(int user) {}

  record SaveProfile(int user) {}

  record ProfileSaved(int user) {}

  record GetTemplate() {}

  record LoadSettings() {}

  record Settings() {}

  record Template() {}

  record Welcome(int user) {}

  public static final class Registrar extends AbstractActor {
    private final ActorRef fraud = getContext().actorOf(Props.create(Fraud.class), "fraud");
    private final ActorRef accounts = getContext().actorOf(Props.create(Accounts.class), "accounts");
    private final ActorRef profiles = getContext().actorOf(Props.create(Profiles.class), "profiles");
    private final ActorRef mailer =
        getContext().actorOf(Props.create(Mailer.class, accounts), "mailer");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Register.class, it -> register(it.user())).build();
    }

    private void register(int user) {
      Stage.ask(fraud, new Screen(user), Cleared.class)
          .thenCompose(cleared -> store(user))
          .thenCompose(stored -> Stage.ask(mailer, new GetTemplate(), Template.class))
          .thenAccept(template -> mailer.tell(new Welcome(user), ActorRef.noSender()));
    }

    private CompletionStage<Void> store(int user) {
      var profile = Stage.ask(profiles, new SaveProfile(user), ProfileSaved.class);
      Stage.ask(accounts, new SaveAccount(user), AccountSaved.class);
      return CompletableFuture.allOf(profile.toCompletableFuture(), Stage.slowly(20, () -> user));
    }
  }

  public static final class Fraud extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Screen.class, this::screen).build();
    }

    private void screen(Screen request) {
      var cleared = Stage.slowly(5, request::user).thenApply(Cleared::new);
      Patterns.pipe(cleared, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Accounts extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(SaveAccount.class, it -> getSender().tell(new AccountSaved(it.user()), getSelf()))
          .match(LoadSettings.class, it -> getSender().tell(new Settings(), getSelf()))
          .build();
    }
  }

  public static final class Profiles extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(SaveProfile.class, this::save).build();
    }

    private void save(SaveProfile request) {
      var saved = Stage.slowly(8, () -> new ProfileSaved(request.user()));
      Patterns.pipe(saved, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Mailer extends AbstractActor {
    private final ActorRef accounts;

    public Mailer(ActorRef accounts) {
      this.accounts = accounts;
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(GetTemplate.class, it -> render())
          .match(Welcome.class, it -> {})
          .build();
    }

    private void render() {
      var template =
          Stage.ask(accounts, new LoadSettings(), Settings.class)
              .thenCompose(settings -> Stage.slowly(3, Template::new));
      Patterns.pipe(template, getContext().getDispatcher()).to(getSender());
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ActorRef registrar = ActorSystem.create("signup").actorOf(Props.create(Registrar.class), "desk");
    Stage.play(user -> registrar.tell(new Register(user), ActorRef.noSender()));
  }
}
