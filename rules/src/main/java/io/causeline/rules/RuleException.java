package io.causeline.rules;

import java.util.List;
import java.util.stream.Collectors;

/** A file that cannot be used. The message has one line for each problem. */
public final class RuleException extends Exception {
  private static final long serialVersionUID = 1;

  /** One mistake. Lines and columns count from 1, and columns count characters. */
  public record Problem(String file, int line, int column, String cause) {
    @Override
    public String toString() {
      return file + ":" + line + ":" + column + ": " + cause;
    }
  }

  private final transient List<Problem> problems;

  public RuleException(List<Problem> problems) {
    super(problems.stream().map(Problem::toString).collect(Collectors.joining("\n")));
    this.problems = List.copyOf(problems);
  }

  public RuleException(String file, int line, int column, String cause) {
    this(List.of(new Problem(file, line, column, cause)));
  }

  public List<Problem> problems() {
    return problems;
  }
}
