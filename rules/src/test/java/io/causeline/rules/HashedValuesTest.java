package io.causeline.rules;

import static io.causeline.rules.MarkedValue.MARK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ListValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import io.causeline.wire.Elements;
import io.causeline.wire.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.pekko.actor.ActorPath;
import org.apache.pekko.actor.Address;
import org.apache.pekko.actor.RootActorPath;
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** No path gives a hashed value away. {@link ScalaApplicationTest} has Scala's classes. */
@SuppressWarnings({"UnusedVariable", "UnusedMethod"}) // They are read as a rule would read them.
class HashedValuesTest {
  public record Pay(String order, String card) {
    public String key() {
      return card();
    }

    public String reference() {
      return "R" + order;
    }
  }

  public record Basket(Optional<Pay> payment, List<Pay> earlier, Map<String, String> cards) {}

  public record Order(Optional<Basket> basket) {}

  public record Person(String name, Town town) {}

  public record Town(String name) {}

  public record Visit(Person customer) {}

  public static class Bean {
    private final String pan = String.valueOf(MARK);

    public String getCard() {
      return pan;
    }

    public Object getNumber() {
      return pan;
    }
  }

  public static final class Derived extends Bean {}

  private static final Pay PAY = new Pay("o1", MARK);
  private static final Basket BASKET =
      new Basket(Optional.of(PAY), List.of(), Map.of("main", "other"));
  private static final Value TEXT = Value.newBuilder().setStringValue(MARK).build();

  private static Object capturing(String card) {
    return new Supplier<String>() {
      @Override
      public String get() {
        return card;
      }
    };
  }

  static Stream<Arguments> messages() {
    Struct struct = Struct.newBuilder().putFields("k", TEXT).build();
    return Stream.of(
        Arguments.of("card", PAY),
        Arguments.of("card", new Bean()),
        Arguments.of("pan", new Derived()),
        Arguments.of("card", capturing(MARK)),
        Arguments.of(
            "basket.earlier[].card",
            new Order(Optional.of(new Basket(Optional.empty(), List.of(PAY), Map.of())))),
        Arguments.of("payment", BASKET),
        Arguments.of("payment.card", BASKET),
        Arguments.of(
            "earlier[].card",
            new Basket(Optional.empty(), new ArrayList<>(List.of(PAY)), Map.of())),
        Arguments.of("cards[].value", new Basket(Optional.empty(), List.of(), Map.of("k", MARK))),
        Arguments.of("string_value", TEXT),
        Arguments.of("kind", TEXT),
        Arguments.of("string_value", struct),
        Arguments.of("struct_value", Value.newBuilder().setStructValue(struct).build()),
        Arguments.of("values[].string_value", ListValue.newBuilder().addValues(TEXT).build()));
  }

  @ParameterizedTest(name = "{index}: {0}")
  @MethodSource("messages")
  void noFieldOrMethodGivesAHashedValue(String hashed, Object message) {
    assertThat(MarkedValue.leaks(message, hashed)).isEmpty();
  }

  public record Ask(Object from) {}

  static Stream<Object> holdersOfIds() {
    ActorPath path = new RootActorPath(new Address("pekko", "shop"), "/").child("user").child(MARK);
    return Stream.of(path, PersistenceId.of("Customer", MARK), new ShardingEnvelope<>(MARK, 1));
  }

  @ParameterizedTest
  @MethodSource("holdersOfIds")
  void noFieldOrMethodOfTheFrameworkGivesAHashedId(Object holder) {
    assertThat(MarkedValue.leaksOfId(new Ask(holder))).isEmpty();
  }

  @Test
  void theFieldsBesideAHashedOneAreStillRead() {
    assertThat(read(PAY, "card", "order", "order()", "reference()"))
        .containsExactly("o1", "o1", "Ro1");
    assertThat(read(BASKET, "payment.card", "payment.order", "payment().get().order()"))
        .containsExactly("o1", "o1");
    assertThat(read(BASKET, "cards[].value", "cards[].key", "cards.size()"))
        .containsExactly(new Elements(List.of("main")), 1L);
    assertThat(
            read(
                new Visit(new Person(MARK, new Town("Ulm"))),
                "customer.name",
                "customer.town.name"))
        .containsExactly("Ulm");
    assertThat(
            read(
                Value.newBuilder().setBoolValue(true).build(),
                "string_value",
                "bool_value",
                "kind_case"))
        .containsExactly(true, "BOOL_VALUE");
  }

  @Test
  void anotherFieldOfAHashedOnesLastNameIsStillRead() {
    record Line(String id, String first) {}
    record Bill(String id, List<Line> lines) {}
    record Sale(String id, String name, Bill bill) {
      String key() {
        return "K" + id;
      }
    }
    var sale = new Sale("s1", "soap", new Bill(MARK, List.of(new Line("l1", MARK))));

    assertThat(read(sale, "bill.id", "id", "key()", "bill.lines[].id"))
        .containsExactly("s1", "Ks1", new Elements(List.of("l1")));
    assertThat(read(sale, "name.first", "name", "name.length()")).containsExactly("soap", 4L);
    assertThat(read(sale, "lines[].first", "bill.lines[].id"))
        .containsExactly(new Elements(List.of("l1")));
  }

  @Test
  void aHashedPathsListingIsNoWayToItsCollection() {
    record Purse(List<String> cards) {
      List<String> all() {
        return cards;
      }
    }
    record Owner(Purse purse) {}

    assertThat(
            read(
                new Owner(new Purse(List.of(MARK))),
                "cards",
                "purse.all()[].cards",
                "purse.all()[]"))
        .last()
        .isEqualTo(Values.UNREADABLE);
  }

  private static List<Object> read(Object message, String hashed, String... paths) {
    var fields = MarkedValue.read(message, List.of(hashed), List.of(paths));
    return Stream.of(paths).<Object>map(fields::get).toList();
  }
}
