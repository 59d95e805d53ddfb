package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.recorder.doubles.Transcript;
import io.causeline.wire.Values;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The check and the agent must agree on real Scala and protobuf classes. */
class ScalaApplicationTest {
  private static List<ScalaApplication> both = List.of();

  @BeforeAll
  static void compile(@TempDir Path dir) throws Exception {
    var scala3 = new FutureTask<>(() -> new ScalaApplication(3, dir.resolve("3")));
    new Thread(scala3).start();
    both = List.of(new ScalaApplication(2, dir.resolve("2")), scala3.get());
  }

  @Test
  void noFieldOrMethodGivesAHashedValue() {
    Map<String, List<String>> leaks = new TreeMap<>();
    for (ScalaApplication application : both) {
      application.withCards.forEach(
          (name, message) -> {
            String hashed = name.split(" ", -1)[0];
            leaks
                .computeIfAbsent(name, none -> new ArrayList<>())
                .addAll(MarkedValue.leaks(message, hashed));
            var beside =
                MarkedValue.read(message, List.of(hashed), List.of("order", "copy$default$1()"));
            if (beside.containsKey("order")) {
              assertThat(beside.values()).as(name).containsOnly("o1");
            }
          });
    }
    leaks.values().removeIf(List::isEmpty);

    assertThat(leaks).isEmpty();
  }

  @Test
  void aValueClassIsReadWhereNoHashedPathLeadsToIt() {
    for (ScalaApplication application : both) {
      Object boxed = Objects.requireNonNull(application.withCards.get("number of a value class"));
      assertThat(MarkedValue.read(boxed, List.of("customer.number"), List.of("means")))
          .containsEntry("means", MarkedValue.MARK);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          full       | Order  | id                  | "S1"
          full       | Order  | id.value            | "S1"
          full       | Order  | parent              | "S0"
          full       | Order  | parent.value.value  | "S0"
          full       | Order  | weight              | 5
          full       | Order  | weight.count        | 5
          full       | Order  | coupon              | "C1"
          empty      | Order  | coupon              | null
          full       | Order  | coupon.value        | "C1"
          full       | Order  | coupon.get()        | "C1"
          full       | Order  | coupon.isDefined()  | true
          empty      | Order  | coupon.isDefined()  | false
          full       | Order  | truck.plate         | "T1"
          full       | Order  | truck.value.plate   | "T1"
          empty      | Order  | truck.plate         | null
          full       | Order  | fee.value           | 120
          full       | Order  | fee.currency        | "EUR"
          full       | Order  | hazard.value        | 3
          product    | Product | sku                | "P1"
          full       | Order  | note                | "N1"
          empty      | Order  | note                | null
          full       | Order  | priority            | "High"
          full       | Order  | priority.toString() | "High"
          low        | Order  | priority            | "Low"
          attached   | Order  | priority            | "attached"
          held       | Order  | priority            | "on-hold"
          full       | Order  | mode                | "Rail"
          low        | Order  | mode                | "by sea"
          attached   | Order  | mode                | "Road"
          full       | Order  | price               | 10.5
          full       | Order  | price.bigDecimal    | 10.5
          full       | Order  | small               | 7
          full       | Order  | serial              | "18446744073709551615"
          full       | Order  | at                  | 2000.5
          full       | Order  | at.toEpochMilli()   | 2000
          full       | Order  | day                 | "SUNDAY"
          full       | Order  | day.name            | "SUNDAY"
          full       | Order  | pallets             | "3"
          full       | Order  | slot._1             | 7
          full       | Order  | parts.size()        | 0
          shelf      | Shelf  | cell.content        | 8
          computed   | Load   | kg                  | 30000
          half       | Load   | label               | "L60"
          zero       | Load   | kg                  | 0
          zero       | Load   | label               | null
          crate      | Crate  | seal                | 2
          failed     | StatusReply.Error | message  | "no slot"
          failed     | StatusReply | getError().getMessage() | "no slot"
          text       | protobuf.Value       | string_value | "s"
          text       | protobuf.Value       | number_value | null
          text       | protobuf.Value       | kind_case    | "STRING_VALUE"
          options    | DescriptorProtos.FieldOptions      | ctype        | "CORD"
          options    | DescriptorProtos.FieldOptions      | deprecated   | false
          unsetField | DescriptorProtos.FieldDescriptorProto | json_name | null
          unsetField | DescriptorProtos.FieldDescriptorProto | number    | null
          unsetField | DescriptorProtos.FieldDescriptorProto | options.ctype | null
          uint32     | protobuf.UInt32Value | value        | 4026531840
          uint64     | protobuf.UInt64Value | value        | 18446744073709551615
          int32      | protobuf.Int32Value  | value        | -1
          scalaText  | struct.Value         | string_value | "s"
          scalaText  | struct.Value         | number_value | null
          scalaUint  | wrappers.UInt32Value | value        | 4026531840
          scalaField | type.Field           | json_name    | "j"
          scalaField | type.Field           | jsonName     | "j"
          scalaField | type.Field           | kind         | "TYPE_BOOL"
          scalaField | type.Field           | kind.name    | "TYPE_BOOL"
          """)
  void theCheckAcceptsWhatTheAgentReads(String sample, String type, String path, String literal)
      throws RuleException {
    for (ScalaApplication application : both) {
      assertReads(application, sample, type, path, literal);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cargo     | Cargo | list[]              | [a, b]
          cargo     | Cargo | ids[]               | [S1]
          cargo     | Cargo | weights[]           | [3, 4]
          cargo     | Cargo | range[]             | [1, 2]
          cargo     | Cargo | modes[]             | [Rail]
          cargo     | Cargo | trucks[].plate      | [T1, T2]
          cargo     | Cargo | spare[].plate       | [T3, null]
          cargo     | Cargo | byBay[].key         | [7]
          cargo     | Cargo | byBay[].value.plate | [T4]
          cargo     | Cargo | ofJava[]            | [j]
          full      | Order | parts[]             | []
          mask      | protobuf.FieldMask   | paths[] | [a, b]
          scalaMask | field_mask.FieldMask | paths[] | [a]
          struct    | protobuf.Struct      | fields[].value.string_value | [s]
          file      | DescriptorProtos.FileDescriptorProto | weak_dependency[] | [-1]
          """)
  void theCheckAcceptsTheElementsThatTheAgentReads(
      String sample, String type, String path, String elements) throws RuleException {
    String text = rule("any receives " + type + "(" + path + ": v)");
    for (ScalaApplication application : both) {
      application.check(text);
      assertThat(application.record(text, sample).fields().get(path)).hasToString(elements);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "paint, Paint, colour, \"Green\"",
    "paint, Paint, shape, \"Dot\"",
    "red, Colour, name, \"Red\""
  })
  void aScala3EnumIsReadAsItsName(String sample, String type, String path, String literal)
      throws RuleException {
    assertReads(both.get(1), sample, type, path, literal);
    assertThatThrownBy(
            () -> both.get(1).check(rule("any sends " + type + "(" + path + ": \"Rde\")")))
        .hasMessageContaining("never equals");
  }

  @Test
  void eachCaseOfAMixedScala3EnumHasItsName() throws RuleException {
    assertReads(both.get(1), "box", "shop.Shape", "name", "\"Box\"");
    assertThat(both.get(1).check(rule("any sends Shape.Dot"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "fresh, Load, kg",
    "fresh, Load, label",
    "half, Load, kg",
    "parcel, Parcel, text",
    "full, Order, parts",
    "cargo, Cargo, endless[]",
    "cargo, Cargo, byBay[]",
    "newKind, protobuf.Field, kind",
    "full, Order, day.value",
    "full, Order, id.length"
  })
  void whatHasNoValueIsUnreadable(String sample, String type, String path) throws RuleException {
    for (ScalaApplication application : both) {
      String text = rule("any receives " + type + "(" + path + ": v)");
      assertThat(application.record(text, sample).fields().get(path))
          .isIn(
              path.equals("text") ? List.of(Values.UNREADABLE, "abc") : List.of(Values.UNREADABLE));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          any sends Order(paid: "false")              | 'paid' never equals "false": it is true or false
          any sends Order(paid: p) where p == "false" | 'p' never equals "false"
          any sends Order(day: "Sunday")              | did you mean 'SUNDAY'?
          any sends Order(day: d) where "Sunday" != d | did you mean 'SUNDAY'?
          any sends Order(priority: "Hihg")           | did you mean 'High'?
          any sends Order(mode: "Rial")               | did you mean 'Rail'?
          any sends Order(pallets: 1.5)               | it is a whole number
          any sends Order(pallets: null)              | it is a whole number
          any sends Order(pallets: 3_000_000_000)     | it is a whole number
          any sends Order(coupon: true)               | it is text
          any sends Order(at: "2026-01-01T00:00:00Z") | milliseconds
          any sends Order(at.seconds: s)              | has no field 'seconds'
          any sends Order(at.toEpochMillis(): s)      | did you mean 'toEpochMilli()'?
          any sends Order(id.length: n)               | has no field 'length'
          any sends Order(truck: t)                   | not a plain value
          any sends Order(truck.palte: t)             | did you mean 'plate'?
          any sends Order(parts: p)                   | put '[]' after it
          any sends Order(pallets[]: p)               | is no collection
          any sends Order(truck[]: p)                 | is no collection
          any sends Cargo(trucks[]: t)                | name a field inside it
          any sends Cargo(trucks[].palte: t)          | did you mean 'plate'?
          any sends Cargo(weights[]: "heavy")         | it is a whole number
          any sends Cargo(byBay[]: t)                 | is a map
          any sends Cargo(later[]: t)                 | is a lazy collection
          any sends Cargo(list[0]: t)                 | stands for each
          any sends Record(truck.palte: t)            | Truck has no field 'palte'
          any sends protobuf.Field(kind: "TYPE_BOL")  | did you mean 'TYPE_BOOL'?
          any sends StatusReply.Success               | rules see the message inside it
          any sends ShardingEnvelope                  | rules see the message inside it
          any receives Broadcast                      | rules see the message inside it
          any persists Tagged                         | rules see the event inside it
          any receives SaveSnapshotSuccess            | tells an actor is no step
          any leaves DeleteMessagesFailure unhandled  | tells an actor is no step
          any sends SaveSnapshotFailure               | is no send
          any receives RecoveryCompleted              | never matches
          any receives PostStop                       | a signal is no message
          any receives ChildFailed                    | a signal is no message
          any receives PoisonPill                     | name its send
          dead letter PoisonPill                      | count as dead letters
          any sends DeadLetter                        | write 'dead letter Type'
          any sends CheckedOut                        | is a persisted event
          any sends Cart.Event                        | is a persisted event
          Dock sends Order                            | its actors have the kind 'Standard'
          Porter sends Order                          | no behavior is written in it
          Truck sends Order                           | no behavior is written in it
          Baskte sends Order                          | did you mean 'Basket'?
          sweepers sends Order                        | "sharded-daemon-process-sweepers"
          """)
  void refusesWhatCouldNeverMatch(String pattern, String cause) {
    assertThatThrownBy(() -> both.get(0).check(rule(pattern))).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Standard sends Checkout",
        "Gate sends shop.Cart.CheckedOut",
        "Yard sends Done",
        "Crane sends String",
        "Working sends Object",
        "Clerk sends Terminated",
        "Clerk receives Terminated",
        "Clerk sends PoisonPill",
        "Clerk receives StatusReply.Error",
        "dead letter pekko.Done",
        "Cart sends Record(truck.plate: p)",
        "Basket starts",
        "any sends Overload(id: i)",
        "\"sharded-daemon-process-sweepers\" starts"
      })
  void acceptsEachWayToNameAnActorOrAMessage(String pattern) throws RuleException {
    assertThat(both.get(0).check(rule(pattern))).isEmpty();
  }

  @Test
  void aSimpleNameNeverMeansWhatTheCompilerAdds() throws RuleException {
    String text = rule("any receives Product or any receives Order");
    for (ScalaApplication application : both) {
      assertThat(Objects.requireNonNull(application.record(text, "full").shape()).types())
          .containsExactly("Order");
    }
  }

  @Test
  void aShownFieldMustBeSomeClasses() throws RuleException {
    assertThat(both.get(0).check("show pallets, truck.plate, json_name")).isEmpty();
    assertThat(both.get(0).check("show kg()")).singleElement().asString().endsWith("=shop.Load.kg");
    assertThatThrownBy(() -> both.get(0).check("show palets"))
        .hasMessageContaining("1:6: no class has a field 'palets'; did you mean 'pallets'?");
  }

  private static void assertReads(
      ScalaApplication application, String sample, String type, String path, String literal)
      throws RuleException {
    String text = rule("any receives " + type + "(" + path + ": " + literal + ")");
    Transcript.Entry entry = application.record(text, sample);
    assertThat(Objects.requireNonNull(entry.shape()).types()).contains(type);
    assertThat(entry.fields()).containsEntry(path, Literals.value(literal));
    // The test's agent allows every method, and only this one is more than a getter.
    assertThat(application.check(text)).hasSize(path.startsWith("getError()") ? 1 : 0);
  }

  private static String rule(String pattern) {
    return "rule r { when " + pattern + " must be preceded by any starts }";
  }
}
