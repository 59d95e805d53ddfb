package io.causeline.recorder.fields;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causeline.recorder.ring.Payload;
import io.causeline.wire.Elements;
import io.causeline.wire.Values;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

// They are read as a rule would read them.
@SuppressWarnings({"UnusedVariable", "UnusedMethod", "InfiniteRecursion", "UnnecessaryLambda"})
class AllowedMethodsTest {
  private int calls;
  private final List<String> refused = new ArrayList<>();

  private interface Keyed {
    long id();

    default long key() {
      return id();
    }
  }

  private class Plain implements Keyed, Supplier<Long> {
    private final long id = 7;
    private final Queue<String> todo = new ArrayDeque<>(List.of("x"));
    private final AtomicLong next = new AtomicLong(7);
    private final String text = " 7 ";
    private final LocalDate day = LocalDate.of(2027, 1, 7);
    private final Supplier<Integer> lambda = () -> ++calls;

    @Override
    public long id() {
      return id;
    }

    @Override
    public Long get() {
      return id;
    }

    long viaPrivate() {
      return hidden();
    }

    private long hidden() {
      return id;
    }

    long counted() {
      return ++calls;
    }

    synchronized long locked() {
      return id;
    }

    long forever() {
      return forever();
    }

    @Override
    public String toString() {
      return "" + ++calls;
    }
  }

  private final class Counting extends Plain {
    @Override
    public long id() {
      return ++calls;
    }
  }

  private record Box(Object it) {}

  private @Nullable Object read(Object message, String path, String option) {
    AllowedMethods methods = AllowedMethods.parse(option).onRefusal(refused::add);
    Payload payload = new Payload();
    new FieldPath(message.getClass(), path, methods).read(message, payload, new Listings());
    payload.at = 0;
    return Values.normalize(payload.take());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id()",
        "key()",
        "get()",
        "viaPrivate()",
        "next.get()",
        "text.trim()",
        "day.getDayOfMonth()"
      })
  void gettersAndThePureMethodsOfValuesAlwaysRun(String path) {
    assertThat(read(new Plain(), path, "")).isEqualTo(7L);
    assertThat(refused).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "todo.poll(), java.util.ArrayDeque.poll",
    "next.incrementAndGet(), java.util.concurrent.atomic.AtomicLong.incrementAndGet",
    "counted(), AllowedMethodsTest.Plain.counted",
    "locked(), AllowedMethodsTest.Plain.locked",
    "forever(), AllowedMethodsTest.Plain.forever",
    "lambda.get(), java.util.function.Supplier.get"
  })
  void anyOtherIsUnreadableUntilTheOptionHasTheNameThatWasTold(String path, String name) {
    Plain message = new Plain();

    assertThat(read(message, path, "")).isEqualTo(Values.UNREADABLE);

    assertThat(calls).isZero();
    assertThat(message.todo).hasSize(1);
    assertThat(message.next).hasValue(7);
    assertThat(refused).singleElement().asString().endsWith(name);
    if (!path.equals("forever()")) {
      assertThat(read(message, path, refused.get(0))).isNotEqualTo(Values.UNREADABLE);
    }
  }

  @Test
  void noMethodRunsOnANumberThatIsTooLongToBeRead() {
    String path = "it.toBigInteger().signum()";

    assertThat(read(new Box(new BigDecimal("1E+99")), path, "")).isEqualTo(1L);
    assertThat(read(new Box(new BigDecimal("1E+99999")), path, "")).isEqualTo(Values.UNREADABLE);
  }

  @Test
  void theObjectsOwnClassDecides() {
    assertThat(read(new Counting(), "id()", "")).isEqualTo(Values.UNREADABLE);
    assertThat(read(new Counting(), "key()", "")).isEqualTo(Values.UNREADABLE);
    assertThat(read(new Box(new Counting()), "it().id()", "")).isEqualTo(Values.UNREADABLE);
    assertThat(calls).isZero();
  }

  @Test
  void anImmutableHolderDoesNotRunItsContentsMethods() {
    for (Object holder : List.of(Optional.of(new Plain()), List.of(new Plain()))) {
      assertThat(read(new Box(holder), "it.toString()", "")).isEqualTo(Values.UNREADABLE);
      assertThat(read(new Box(holder), "it.isEmpty()", "")).isEqualTo(false);
    }
    assertThat(read(new Box(List.of(new Plain())), "it[].counted()", ""))
        .isEqualTo(new Elements(List.of(Values.UNREADABLE)));
    assertThat(calls).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "*, true",
    "io.causeline.*.count*, true",
    "a.B.c + io.causeline.recorder.fields.AllowedMethodsTest$Plain.counted(), true",
    "io.causeline.*.get*, false",
    "java.util.function.Supplier.*, false"
  })
  void aPatternNamesAClassOrSupertypeThatHasTheMethod(String option, boolean runs) {
    assertThat(read(new Counting(), "counted()", option)).isEqualTo(runs ? 1L : Values.UNREADABLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"poll", "a.B.c+", "a.B#c", "a.B.c;a.B.d"})
  void aMalformedPatternIsRefused(String option) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> AllowedMethods.parse(option))
        .withMessageContaining("must be CLASS.METHOD");
  }
}
