package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClasspathCheckTest {
  interface Command {
    default String label() {
      return "command";
    }
  }

  enum Service {
    EXPRESS
  }

  record Price(long amount, String taxCode_, List<String> parts) {}

  record Book(long shipment, Price price, Service service) implements Command {}

  record Cancel(long shipment, String reason) implements Command {}

  record Job(Queue<String> todo, String name, Object content) {
    String next() {
      return todo.remove();
    }
  }

  static final class Dock {}

  private static List<RuleException.Problem> check(String pattern) throws RuleException {
    String text =
        "actor Dock = class Dock rule r {\nwhen " + pattern + " must be preceded by any starts }";
    return ClasspathCheck.check("test.rules", text, "target/test-classes");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Dock sends Book(shipment: s, price.amount: a, service: v, price().amount(): b)",
        "Dock sends ClasspathCheckTest$Book(label(): l)",
        "Dock sends io.causeline.rules.ClasspathCheckTest.Command(shipment: s)",
        "Dock sends Service(name: n) or Dock sends Price(tax_code: n)",
        "Dock sends String"
      })
  void acceptsWhatAnAgentCanRead(String pattern) throws RuleException {
    assertThat(check(pattern)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Dock sends Boook                 | 2:17: no class is named 'Boook'; did you mean 'Book'?
          Dock sends other.Book            | did you mean 'io.causeline.rules.ClasspathCheckTest.Book'?
          Dock sends Book(shipmnt: s)      | 2:22: Book has no field 'shipmnt'; did you mean 'shipment'?
          Dock sends Book(price.amuont: a) | Price has no field 'amuont'; did you mean 'amount'?
          Dock sends Book(label: l)        | to call the method, write 'label()'
          Dock sends Book(price: p)        | not a plain value
          Dock sends Price(parts: p)       | not a plain value
          Dock sends Book(shipment.id: p)  | Book.shipment is long
          """)
  void refusesWhatNoAgentCouldRead(String pattern, String cause) {
    assertThatThrownBy(() -> check(pattern))
        .isInstanceOf(RuleException.class)
        .hasMessageContaining(cause);
  }

  @Test
  void warnsOfWhatOnlyARunCanSettle() throws RuleException {
    assertThat(check("\"Dok\" sends Command(reason: r)"))
        .extracting(RuleException.Problem::cause)
        .satisfiesExactly(
            kind -> assertThat(kind).contains("entity type", "did you mean 'Dock'?"),
            field -> assertThat(field).contains("Book has no field 'reason'"));
  }

  @ParameterizedTest
  @CsvSource({
    "Job(todo.poll(): j), java.util.Queue.poll",
    "Job(next(): j), io.causeline.rules.ClasspathCheckTest.Job.next",
    "Job(content.peek(): j), *.peek"
  })
  void saysWhichMethodTheAgentsMustAllow(String message, String option) throws RuleException {
    assertThat(check("any sends " + message))
        .singleElement()
        .satisfies(it -> assertThat(it.cause()).endsWith("the option methods=" + option));
    assertThat(check("any sends Job(name().length(): j)")).isEmpty();
  }

  @Test
  void takesAFieldOfAnotherVersionBesideTheOneThatReplacesIt() throws RuleException {
    assertThat(check("any sends Command(reason: r) or any sends Command(why: r)"))
        .anyMatch(warning -> warning.cause().contains("lack 'why'"));
  }

  @Test
  void knowsAClassThatIsDeclaredInAMethod() throws RuleException {
    record Overload(long shipment) {}
    assertThat(check("any sends " + Overload.class.getSimpleName() + "(shipment: s)")).isEmpty();
  }

  @Test
  void refusesAClasspathWithNoClasses() {
    assertThatThrownBy(() -> ClasspathCheck.check("test.rules", "", "no/such.jar"))
        .hasMessageContaining("no classes in no/such.jar");
  }
}
