package io.causeline.cli.rules;

import io.causeline.rules.ClasspathCheck;
import io.causeline.rules.RuleException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that has a rule file checked against the application. */
public final class ClasspathOption {
  @Option(
      names = {"--classpath", "-cp"},
      paramLabel = "PATH",
      description = "Refuse what could never match in the application's jars and folders.")
  @Nullable String classpath;

  /** Returns what may be wrong, and throws what certainly is. */
  public List<RuleException.Problem> check(Path file, String text) throws RuleException {
    return classpath == null ? List.of() : ClasspathCheck.check(file.toString(), text, classpath);
  }
}
