package io.causeline.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.SourceText;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Runs every example, and the samples in the manual. */
class ExamplesTest {
  @TestFactory
  List<DynamicTest> examples() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../examples"))) {
      List<Path> ruleFiles = files.filter(f -> f.toString().endsWith(".rules")).sorted().toList();
      assertThat(ruleFiles).isNotEmpty();
      return ruleFiles.stream().map(f -> dynamicTest(f.toString(), () -> check(f))).toList();
    }
  }

  @TestFactory
  Stream<DynamicTest> manual() throws IOException, RuleException {
    RuleSet freight = RuleCompiler.compile(Path.of("../examples/freight.rules"));
    return Stream.concat(
        samples("rules").map(text -> dynamicTest(text, () -> RuleCompiler.compile("sample", text))),
        samples("tests")
            .map(text -> dynamicTest(text, () -> assertPass(RuleTests.run(freight, "", text)))));
  }

  @Test
  void cornersOfTheLanguage() throws RuleException {
    RuleSet rules = RuleCompiler.compile(Path.of("src/test/resources/edges.rules"));
    Path tests = Path.of("src/test/resources/edges.tests");
    assertPass(RuleTests.run(rules, tests.toString(), SourceText.read(tests)));
  }

  private static void check(Path ruleFile) throws RuleException {
    RuleSet rules = RuleCompiler.compile(ruleFile);
    Path tests = Path.of(ruleFile.toString().replaceFirst("rules$", "tests"));
    List<RuleTests.Result> results = RuleTests.run(rules, tests.toString(), SourceText.read(tests));
    assertPass(results);
    assertThat(results.stream().flatMap(result -> result.reports().stream()).map(r -> r.rule()))
        .as("the rules that some test breaks")
        .containsAll(rules.rules().stream().map(Rule::name).toList());
  }

  private static void assertPass(List<RuleTests.Result> results) {
    assertThat(results.stream().flatMap(r -> r.failures().stream().map(f -> r.name() + ": " + f)))
        .isEmpty();
  }

  private static Stream<String> samples(String language) throws IOException {
    StringBuilder manual = new StringBuilder(Files.readString(Path.of("../README.md")));
    try (DirectoryStream<Path> pages = Files.newDirectoryStream(Path.of("../docs"), "*.md")) {
      for (Path page : pages) {
        manual.append(Files.readString(page));
      }
    }
    List<String> blocks =
        Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
            .matcher(manual)
            .results()
            .map(block -> block.group(1))
            .toList();
    assertThat(blocks).isNotEmpty();
    return blocks.stream();
  }
}
