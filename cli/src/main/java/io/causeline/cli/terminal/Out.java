package io.causeline.cli.terminal;

import io.causeline.report.Json;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Standard output, on which users' text stays text. */
public final class Out {
  private Out() {}

  public static void line(String text) {
    print(Text.safe(text));
  }

  /** Prints text whose line breaks are the program's own. */
  public static void lines(String text) {
    print(Text.safeLines(text));
  }

  public static void paragraph(String text) {
    print(Text.safeLines(text) + "\n");
  }

  /** One line. Escapes mean the same in JSON, so the value is unchanged. */
  public static void json(Object value) {
    try {
      line(Json.MAPPER.writeValueAsString(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void print(String text) {
    System.out.println(text);
    if (System.out.checkError()) {
      throw new Closed();
    }
  }

  /** The reader has gone, as {@code head} does, or the disk is full. */
  public static final class Closed extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
