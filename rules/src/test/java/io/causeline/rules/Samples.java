package io.causeline.rules;

import java.nio.file.Path;

/** Rule text that several tests share. */
final class Samples {
  static final Path FREIGHT = Path.of("src/test/resources/freight.rules");

  private Samples() {}

  static RuleSet compile(String text) throws RuleException {
    return RuleCompiler.compile("test.rules", text);
  }

  /** Compiles the inside of one rule. */
  static Rule rule(String body) throws RuleException {
    return compile("rule r { " + body + " }").rules().get(0);
  }
}
