package io.causeline.rules;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.regex.Matcher;

/** Reads the files that people write: rules, and tests of rules. */
public final class SourceText {
  private static final java.util.regex.Pattern UNQUOTED_OR_QUOTED =
      java.util.regex.Pattern.compile("(#[^\\n]*+|[^#\"]++)|\"(?:[^\"\\\\\\n]++|\\\\.)*+\"");

  private SourceText() {}

  /** Reads a UTF-8 file, and no more of it than the size limit allows. */
  public static String read(Path file) throws RuleException {
    String name = file.toString();
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(Limits.FILE_BYTES + 1);
      checkSize(name, bytes.length);
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new RuleException(name, 1, 1, "the file is not UTF-8 text; save it as UTF-8");
    } catch (NoSuchFileException e) {
      throw new RuleException(name, 1, 1, "no such file");
    } catch (IOException e) {
      throw new RuleException(name, 1, 1, "cannot read the file: " + e.getMessage());
    }
  }

  /**
   * Removes what editors vary: a byte-order mark, line endings, and how accents are composed.
   * Quoted text keeps its characters, since it is compared with the application's.
   */
  public static String normalize(String fileName, String text) throws RuleException {
    checkSize(fileName, text.getBytes(StandardCharsets.UTF_8).length);
    String bare = text.startsWith("\uFEFF") ? text.substring(1) : text;
    return UNQUOTED_OR_QUOTED
        .matcher(bare.replaceAll("\r\n?", "\n"))
        .replaceAll(
            part ->
                Matcher.quoteReplacement(
                    part.group(1) == null
                        ? part.group()
                        : Normalizer.normalize(part.group(), Normalizer.Form.NFC)));
  }

  private static void checkSize(String fileName, int bytes) throws RuleException {
    if (bytes > Limits.FILE_BYTES) {
      throw new RuleException(
          fileName, 1, 1, "the file is larger than " + Limits.FILE_BYTES / 1024 + " KiB");
    }
  }
}
