package io.causeline.recorder;

import static io.causeline.wire.Values.UNREADABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.Elements;
import io.causeline.wire.EventKind;
import io.causeline.wire.Keys;
import io.causeline.wire.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

@SuppressWarnings({"UnusedVariable", "UnusedMethod"}) // They are read as a rule would read them.
class FieldsTest {
  private interface Command {}

  private record Primitives(int count, float weight, double price, char grade, boolean paid)
      implements Command {}

  private record Order(@Nullable Object customer, Optional<String> note, List<String> items)
      implements Command {}

  private record Box(@Nullable Object all, int after) implements Command {}

  private record Customer(String email) {}

  private static class Base implements Command {
    private final String id = "42";

    int total() {
      return 7;
    }

    String broken() {
      throw new AssertionError("the application's own failure");
    }
  }

  private static final class Derived extends Base {
    private final long shipmentId_ = 9;
  }

  private enum Signal implements Command {
    HALT {
      @Override
      public String toString() {
        throw new AssertionError("no application code may run");
      }
    }
  }

  private final List<byte[]> batches = new ArrayList<>();

  @Test
  void readsPrimitivesInTheirNormalForm() {
    assertThat(read(new Primitives(3, 0.1f, 2.0, 'A', true), "count weight price grade paid"))
        .containsExactly(3L, new BigDecimal("0.1"), 2L, "A", true);
  }

  @Test
  void aWholeNumberOfAnySizeEqualsItsOwnText() {
    KeyedHash hash = new KeyedHash(new byte[] {1});
    for (String digits :
        List.of(
            "-9223372036854775808",
            "9223372036854775808",
            "1" + "0".repeat(20),
            "7".repeat(300),
            "1" + "0".repeat(300))) {
      BigInteger number = new BigInteger(digits);
      assertThat(read(new Order(digits, Optional.empty(), List.of()), "customer"))
          .containsExactly(Values.normalize(number));
      assertThat(hash.of(digits)).isEqualTo(hash.of(number));
    }
    assertThat(Values.normalize("018446744073709551615")).isEqualTo("018446744073709551615");
  }

  @Test
  void aLongNumericIdKeepsTheCodeOfItsText() {
    String id = "18446744073709551610";
    assertThat(Keys.code(Values.normalize(id))).isEqualTo(Keys.code(id));
    assertThat(Values.normalize(id)).hasToString(id);
  }

  @Test
  void readsInheritedPrivateFieldsAndOnlyTheMethodsNamed() {
    // A field that the class lacks is not sent at all.
    assertThat(read(new Derived(), "id total() total broken() shipment_id shipmentId"))
        .containsExactly(42L, 7L, null, UNREADABLE, 9L, 9L);
  }

  @Test
  void followsAPathThroughWhateverClassesItFinds() {
    Order order = new Order(new Customer("a@b"), Optional.of("x"), List.of("p", "q"));
    assertThat(read(order, "customer.email customer.phone customer note note.get() items.size()"))
        .containsExactly("a@b", UNREADABLE, UNREADABLE, "x", "x", 2L);
    assertThat(read(new Order(null, Optional.empty(), List.of()), "customer customer.email"))
        .containsExactly(null, UNREADABLE);
  }

  @Test
  void anEnumIsKnownByItsClassAndName() {
    assertThat(read(Signal.HALT, "name")).containsExactly("HALT");
    assertThat(record(plan(List.of(), List.of()), Signal.HALT).message()).isEqualTo("Signal");
  }

  @Test
  void showsOnlyTheFieldsThatAMessageHas() {
    Entry entry = record(plan(List.of("email", "shipment"), List.of()), new Customer("a@b"));
    assertThat(entry.fields()).containsOnlyKeys("email");
    assertThat(entry.shape()).isNotNull().extracting("types").isEqualTo(List.of());
  }

  @Test
  void hashedValuesNeverLeaveButStillJoin() {
    CapturePlan plan =
        new CapturePlan(
            1, List.of("email"), List.of("email"), List.of("Account"), List.of(), List.of());
    Entry entry = record(plan, new Customer("ann@example.com"));
    assertThat(entry.fields()).containsEntry("email", entry.actorId());
    assertThat(record(plan, new Customer("bob@example.com")).fields()).isNotEqualTo(entry.fields());
    assertThat(batches)
        .noneMatch(batch -> new String(batch, StandardCharsets.ISO_8859_1).contains("example"));
  }

  @Test
  void readsTheElementsOfCollectionsArraysAndMaps() {
    Customer ann = new Customer("ann");
    assertElements(Set.of("7"), "all[]", 7L);
    assertElements(new double[] {0.5, 2}, "all[]", new BigDecimal("0.5"), 2L);
    assertElements(Arrays.asList("a", null, ann), "all[]", "a", null, UNREADABLE);
    assertElements(new Customer[] {ann, null}, "all[].email", "ann", UNREADABLE);
    assertElements(List.of(List.of(1, 2), Set.of(), new long[] {3}), "all[][]", 1L, 2L, 3L);
    assertElements(List.of(new Box(List.of(ann), 0)), "all[].all[].email", "ann");
    assertElements(Map.of(4, ann), "all[].key", 4L);
    assertElements(Map.of(4, ann), "all[].value.email", "ann");
    assertElements(Optional.empty(), "all[]");
    assertElements(null, "all[]");
  }

  /** Stands for a map that another thread changes. Each value always equals its key. */
  static final class Shifting {
    private int version;

    public Map<Integer, Integer> bays() {
      version++;
      return Map.of(version, version);
    }
  }

  @Test
  void allFieldsOfACollectionComeFromOnePassThroughIt() {
    Elements first = new Elements(List.of(1L));
    assertThat(read(new Box(new Shifting(), 0), "all.bays()[].key all.bays()[].value"))
        .containsExactly(first, first);
    assertThat(read(new Box(List.of(new Shifting()), 0), "all[].bays()[].key all[].bays()[].value"))
        .containsExactly(first, first);
  }

  @Test
  void aCollectionThatCannotBeReadWholeIsUnreadable() {
    List<Integer> most = Collections.nCopies(Elements.COUNT_MAX, 1);
    assertThat(read(new Box(most, 0), "all[]").get(0)).asString().endsWith("1, and 990 more]");
    for (Object all :
        List.of(
            Collections.nCopies(Elements.COUNT_MAX + 1, 1),
            Collections.nCopies(400, "x".repeat(200)),
            Path.of("only", "iterable"),
            "text")) {
      assertThat(read(new Box(all, 9), "all[] after")).containsExactly(UNREADABLE, 9L);
    }
    assertThat(read(new Box(List.of(most, most), 9), "all[][]")).containsExactly(UNREADABLE);
  }

  @Test
  void eachPathThroughACollectionHasRoomOfItsOwn() {
    String id = "x".repeat(36);
    Box lines = new Box(Collections.nCopies(800, new Order(id, Optional.of(id), List.of())), 0);

    assertThat(read(lines, "all[].customer all[].note"))
        .containsOnly(new Elements(Collections.nCopies(800, id)));
  }

  @Test
  void aCollectionThatIsNotKnownToBePlainIsNeverIterated() {
    List<String> calls = new ArrayList<>();
    List<Integer> lazy =
        new AbstractList<>() {
          @Override
          public Integer get(int index) {
            calls.add("get");
            return 1;
          }

          @Override
          public int size() {
            return 1;
          }
        };
    for (Object all :
        List.of(
            lazy,
            lazy.subList(0, 1),
            Collections.unmodifiableList(Collections.synchronizedList(lazy)),
            new Loading(calls))) {
      assertThat(read(new Box(all, 9), "all[] after")).containsExactly(UNREADABLE, 9L);
    }
    assertThat(calls).isEmpty();
  }

  @Test
  void wrappersViewsAndMereSubclassesOfPlainCollectionsAreRead() {
    Counts counts = new Counts();
    counts.add(1);
    Map<Integer, Integer> map = new TreeMap<>(Map.of(1, 1));
    for (Object all :
        List.of(
            counts,
            counts.subList(0, 1),
            Arrays.asList(1, 2).subList(0, 1),
            Collections.unmodifiableList(Collections.synchronizedList(counts)),
            map.values(),
            Collections.unmodifiableMap(map).keySet(),
            Map.of(1, 2).keySet())) {
      assertElements(all, "all[]", 1L);
    }
    assertElements(Collections.unmodifiableMap(map), "all[].key", 1L);
  }

  @SuppressWarnings("serial")
  private static class Counts extends ArrayList<Integer> {}

  @SuppressWarnings("serial")
  private static final class Loading extends Counts {
    private final List<String> calls;

    Loading(List<String> calls) {
      this.calls = calls;
    }

    @Override
    public Iterator<Integer> iterator() {
      calls.add("iterator");
      return super.iterator();
    }
  }

  @Test
  void eachElementOfAHashedCollectionJoinsAPlainField() {
    List<String> paths = List.of("all[]", "after");
    var plan = new CapturePlan(1, paths, paths, List.of(), List.of(), List.of());
    Entry entry = record(plan, new Box(List.of(5, 5), 5));
    Object hash = entry.fields().get("after");

    assertThat(hash).asString().startsWith("#");
    assertThat(entry.fields()).containsEntry("all[]", new Elements(Arrays.asList(hash, hash)));
  }

  private void assertElements(@Nullable Object all, String path, @Nullable Object... expected) {
    assertThat(read(new Box(all, 9), path + " after"))
        .containsExactly(new Elements(Arrays.asList(expected)), 9L);
  }

  @Test
  void aHashNeedsAKeyAndDependsOnIt() {
    KeyedHash hash = new KeyedHash(new byte[] {1});
    assertThat(hash.of(42)).isEqualTo(hash.of("42"));
    assertThat(hash.of(42)).isNotEqualTo(new KeyedHash(new byte[] {2}).of(42));
    assertThat(new KeyedHash(null).of(42)).isEqualTo(UNREADABLE);
  }

  private List<@Nullable Object> read(Command message, String paths) {
    List<String> fields = List.of(paths.split(" "));
    Capture capture = new Capture(EventKind.RECEIVE, null, "Command", fields);
    Entry entry = record(plan(List.of(), List.of(capture)), message);
    return fields.stream().<@Nullable Object>map(entry.fields()::get).toList();
  }

  private static CapturePlan plan(List<String> shown, List<Capture> captures) {
    return new CapturePlan(1, shown, List.of(), List.of(), List.of(), captures);
  }

  private Entry record(CapturePlan plan, Object message) {
    int first = batches.size();
    MemoryNode node = new MemoryNode(1, plan, 1 << 15, System::nanoTime, batches::add);
    ActorState actor = new ActorState("Account", "ann@example.com", null, () -> "");
    node.recorder().step(new Context(), actor, message, 0, 0);
    node.flush();
    Transcript transcript = new Transcript();
    // If a slice has ended since the step, the last batch is empty.
    batches.subList(first, batches.size()).forEach(transcript::add);
    return transcript.entries().get(0);
  }
}
