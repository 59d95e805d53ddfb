package io.causeline.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The rule files written for this domain. */
public enum RuleFile {
  /** A release needs the payment's ack before it, and the truck's confirmation after it. */
  PAID_RELEASE("paid-release.rules"),
  /** Twenty rules that together use every kind of clause, modifier and event. */
  REFERENCE("reference.rules"),
  /** A hundred distinct rules of five teams. */
  TEAMS("teams.rules");

  private final String fileName;

  RuleFile(String fileName) {
    this.fileName = fileName;
  }

  public String fileName() {
    return fileName;
  }

  public String text() {
    try (InputStream in = Objects.requireNonNull(RuleFile.class.getResourceAsStream(fileName))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
