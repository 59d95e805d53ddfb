package io.causeline.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The agent's packages still lie in circles: see journal/decisions/the-agents-packages.md. This
 * keeps the borders that they have. It reads files, since the agent must be on no class path.
 */
class AgentArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter().importPath("../agent/target/classes");

  @ParameterizedTest(name = "{0} uses none of {1}")
  @CsvSource({
    "trace, hooks weave effects grpc",
    "trace.core, http kafka streams trace.remoting trace.sharding",
    "trace.remoting, http kafka streams trace.actors trace.core trace.services trace.tasks",
    "trace.sharding, http kafka streams trace.actors trace.core trace.services trace.tasks",
    "weave, hooks http kafka grpc",
    "effects, hooks http kafka grpc streams",
    "kafka, hooks http grpc effects"
  })
  void aPartKeepsToItsBorders(String part, String forbidden) {
    noClasses()
        .that()
        .resideInAnyPackage(parts(part))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(parts(forbidden))
        .check(CLASSES);
  }

  private static String[] parts(String names) {
    return Stream.of(names.split(" "))
        .map(name -> "io.causeline.agent." + name + "..")
        .toArray(String[]::new);
  }
}
