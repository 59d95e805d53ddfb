package io.causeline.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** It lives in this module because every other is on its class path. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(
              file -> !file.contains("test-classes") && !file.contains("io/causeline/agent/"))
          .importPackages("io.causeline");

  /** Read from its files, since the agent must be on no class path. */
  private static final JavaClasses AGENT =
      new ClassFileImporter().importPath("../agent/target/classes");

  private static final List<String> PRODUCT =
      List.of("wire report rules recorder agent engine replay ledger api monitor cli".split(" "));

  @Test
  void modulesDependOneWay() {
    slices().matching("io.causeline.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  /** The module's own package counts as one of them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "wire",
        "report",
        "rules",
        "recorder",
        "agent",
        "engine",
        "ledger",
        "api",
        "monitor",
        "cli"
      })
  void aModulesPackagesDependOneWay(String module) {
    JavaClasses classes = module.equals("agent") ? AGENT : CLASSES;
    slices()
        .matching("io.causeline.(**)")
        .should()
        .beFreeOfCycles()
        .check(classes.that(resideInAnyPackage(modules(module))));
  }

  @Test
  void noPackageHasOverFortyFiveFiles() throws IOException {
    Map<Path, Long> sizes = new HashMap<>();
    for (String module : PRODUCT) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
        files
            .filter(file -> Files.isRegularFile(file) && !file.endsWith("package-info.java"))
            .forEach(file -> sizes.merge(file.getParent(), 1L, Long::sum));
      }
    }

    assertThat(sizes).isNotEmpty().allSatisfy((at, files) -> assertThat(files).isLessThan(46));
  }

  /** Slices' owners and keys' owners meet only in messages, and verdicts know of no monitor. */
  @ParameterizedTest(name = "{0} uses only {1}")
  @CsvSource({
    "host, ''",
    "plan, host",
    "protocol, plan",
    "pieces, host protocol",
    "archive, host protocol",
    "slice, host plan protocol pieces archive",
    "loss, host plan protocol",
    "state, host plan protocol",
    "order, host plan protocol loss",
    "chain, plan protocol order",
    "gap, host plan protocol loss order",
    "judge, host plan protocol loss state order chain gap",
    "owner, host plan protocol loss state order gap judge",
    "story, host plan protocol slice loss order chain",
    "past, host plan protocol pieces slice story",
    "map, plan protocol slice past",
    "suggest, host plan protocol pieces slice story past trial"
  })
  void eachPartOfTheEngineUsesOnlyTheStagesBeforeIt(String part, String allowed) {
    noClasses()
        .that()
        .resideInAnyPackage(parts("engine", part))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(modules("engine"))
                .and(resideOutsideOfPackages(parts("engine", part + " " + allowed))))
        .check(CLASSES);
  }

  /** What runs on the application's threads knows no hook, and its core knows no library. */
  @ParameterizedTest(name = "{0} uses none of {1}")
  @CsvSource({
    "trace, weave hooks start streams http kafka grpc effects",
    "trace.core, trace.actors trace.tasks trace.streams trace.services trace.fetched trace.remoting",
    "weave, hooks start streams http kafka grpc effects"
  })
  void eachPartOfTheAgentKeepsToItsBorders(String part, String forbidden) {
    noClasses()
        .that()
        .resideInAnyPackage(parts("agent", part))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(parts("agent", forbidden))
        .check(AGENT);
  }

  /** The base checks that a class's loader sees the agent. Without that, woven code throws. */
  @Test
  void everyTransformerHasTheSameBase() {
    classes()
        .that()
        .implement(ClassFileTransformer.class)
        .should()
        .beAssignableTo("io.causeline.agent.weave.Transformer")
        .check(AGENT);
  }

  private static String[] parts(String module, String names) {
    return modules(
        Stream.of(names.split(" ")).map(name -> module + "." + name).toArray(String[]::new));
  }

  @Test
  void theProductDoesNotDependOnTheLab() {
    forbid(
        modules("wire", "report", "rules", "recorder", "engine", "ledger", "api", "monitor"),
        modules("truth", "verifier", "workload", "simulator"));
  }

  @Test
  void theVerifierSharesNoJudgingWithTheEngine() {
    forbid(modules("truth", "verifier"), modules("engine", "monitor", "recorder", "replay"));
  }

  @Test
  void theRecorderKnowsNoRulesAndNoActorRuntime() {
    forbid(modules("recorder"), "io.causeline.rules..", "org.apache.pekko..", "akka..");
  }

  @Test
  void theEngineDoesNoIoAndReadsNoClock() {
    forbid(modules("engine"), "java.nio.file..", "java.nio.channels..", "java.net..");
    noClasses()
        .that()
        .resideInAnyPackage(modules("engine"))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(Clock.class)
        .check(CLASSES);
  }

  private static void forbid(String[] from, String... to) {
    noClasses()
        .that()
        .resideInAnyPackage(from)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(to)
        .check(CLASSES);
  }

  private static String[] modules(String... names) {
    return Stream.of(names).map(name -> "io.causeline." + name + "..").toArray(String[]::new);
  }
}
