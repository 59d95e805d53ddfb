import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.pattern.Patterns;

/** Finds a flight and a room for a trip, and answers the traveller either way. */
public final class Booking {
  record Book(int trip) {}

  record Plan(int trip) {}

  record FindFlight(int trip) {}

  record Flight(int trip) {}

  record FindRoom(int trip) {}

  record Room(int trip) {}

  record SoldOut(int trip) {}

  record Answer(int trip, boolean booked) {}

  public static final class Desk extends AbstractActor {
    private final ActorRef planner = getContext().actorOf(Props.create(Planner.class), "planner");

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(Book.class, it -> planner.tell(new Plan(it.trip()), getSelf()))
          .match(Answer.class, it -> {})
          .build();
    }
  }

  public static final class Planner extends AbstractActor {
    private final ActorRef airline = getContext().actorOf(Props.create(Airline.class), "airline");
    private final ActorRef hotel = getContext().actorOf(Props.create(Hotel.class), "hotel");

    @Override
    public Receive createReceive() {
      return receiveBuilder().match(Plan.class, it -> plan(it.trip(), getSender())).build();
    }

    private void plan(int trip, ActorRef desk) {
      Stage.ask(airline, new FindFlight(trip), Flight.class)
          .thenCompose(flight -> Stage.slowly(3, () -> flight))
          .thenCompose(flight -> findRoom(trip))
          .thenAccept(booked -> desk.tell(new Answer(trip, booked), ActorRef.noSender()));
    }

    private CompletionStage<Boolean> findRoom(int trip) {
      return Patterns.ask(hotel, new FindRoom(trip), Stage.PATIENCE).thenApply(it -> fits((Room) it));
    }

    private static boolean fits(Room room) {
      return room.trip() > 0;
    }
  }

  public static final class Airline extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(FindFlight.class, this::find).build();
    }

    private void find(FindFlight request) {
      var flight = Stage.slowly(6, request::trip).thenApply(Flight::new);
      Patterns.pipe(flight, getContext().getDispatcher()).to(getSender());
    }
  }

  public static final class Hotel extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder().match(FindRoom.class, it -> find(it.trip())).build();
    }

    private void find(int trip) {
      CompletionStage<Object> room =
          Stage.slowly(6, () -> trip % 3 != 0)
              .thenApply(free -> free ? new Room(trip) : new SoldOut(trip));
      Patterns.pipe(room, getContext().getDispatcher()).to(getSender());
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    ActorRef desk = ActorSystem.create("booking").actorOf(Props.create(Desk.class), "desk");
    Stage.play(trip -> desk.tell(new Book(trip), ActorRef.noSender()));
  }
}
