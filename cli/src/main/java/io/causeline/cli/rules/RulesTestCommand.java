package io.causeline.cli.rules;

import io.causeline.api.Refusal;
import io.causeline.cli.reports.ReportText;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import io.causeline.replay.RuleTests;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.SourceText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "test", description = "Run rules against example traces, with no cluster.")
final class RulesTestCommand implements Callable<Integer> {
  private static final String RULES = ".rules";
  private static final String TESTS = ".tests";

  @Parameters(
      paramLabel = "PATH",
      arity = "1..*",
      description =
          "A rule file followed by files of tests. Or any files and folders, in which each X.tests"
              + " is run against the X.rules beside it.")
  List<Path> paths;

  @Option(names = "--reports", description = "Print the reports of tests that pass, too.")
  boolean allReports;

  private int passed;
  private int failed;

  @Override
  public Integer call() throws IOException, RuleException {
    Path first = paths.get(0);
    List<Path> rest = paths.subList(1, paths.size());
    if (!rest.isEmpty()
        && !is(first, TESTS)
        && !Files.isDirectory(first)
        && rest.stream().noneMatch(path -> is(path, RULES) || Files.isDirectory(path))) {
      for (Path tests : rest) {
        run(first, tests);
      }
    } else {
      for (Path tests : testFiles()) {
        run(sibling(tests, TESTS, RULES), tests);
      }
    }
    Out.line(passed + " passed, " + failed + " failed");
    return failed == 0 ? Exit.OK : Exit.FAILED;
  }

  private List<Path> testFiles() throws IOException {
    Stream.Builder<Path> files = Stream.builder();
    for (Path path : paths) {
      if (is(path, RULES) || is(path, TESTS)) {
        files.add(is(path, TESTS) ? path : sibling(path, RULES, TESTS));
        continue;
      }
      try (Stream<Path> inside = Files.walk(path)) {
        List<Path> found = inside.filter(file -> is(file, TESTS)).sorted().toList();
        if (found.isEmpty()) {
          throw Refusal.badInput(path + ": found no file whose name ends in " + TESTS);
        }
        found.forEach(files);
      }
    }
    return files.build().distinct().toList();
  }

  private void run(Path ruleFile, Path tests) throws RuleException {
    RuleSet rules = RuleCompiler.compile(ruleFile);
    for (RuleTests.Result result : RuleTests.run(rules, tests.toString(), SourceText.read(tests))) {
      boolean ok = result.failures().isEmpty();
      Out.line((ok ? "ok   " : "FAIL ") + tests + ":" + result.line() + ": " + result.name());
      result.failures().forEach(failure -> Out.line("     " + failure));
      if (!ok || allReports) {
        result.reports().forEach(report -> Out.paragraph(ReportText.of(report)));
      }
      passed += ok ? 1 : 0;
      failed += ok ? 0 : 1;
    }
  }

  private static boolean is(Path path, String suffix) {
    return path.toString().toLowerCase(Locale.ROOT).endsWith(suffix) && !Files.isDirectory(path);
  }

  private static Path sibling(Path path, String suffix, String otherSuffix) {
    String name = path.toString();
    String stem = name.substring(0, name.length() - suffix.length());
    Path inCapitals = Path.of(stem + otherSuffix.toUpperCase(Locale.ROOT));
    Path usual = Path.of(stem + otherSuffix);
    return !Files.exists(usual) && Files.exists(inCapitals) ? inCapitals : usual;
  }
}
