package io.causeline.wire;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Says what a rule calls a field that a compiler has renamed. Agents and the check share it. */
public final class FieldNames {
  /** Scala erases a value class to its content, so this name after a plain value adds nothing. */
  public static final String CONTENT = "value";

  /** Scala adds the owner of a shared private field, a specialized type, or a lazy val's number. */
  private static final Pattern ADDED = Pattern.compile("^.*\\$\\$|\\$mc[A-Z]+\\$sp$|\\$lzy\\d+$");

  private FieldNames() {}

  /** The name that a field has in its source. */
  public static String inSource(String stored) {
    return stored.indexOf('$') < 0 ? stored : ADDED.matcher(stored).replaceAll("");
  }

  /** The names in a path, as {@code hash field} compares them: {@code getCardId()} is cardid. */
  public static List<String> inPath(String path) {
    String fields =
        path.replaceAll("(^|\\.)get(\\p{Lu}[^.]*\\(\\))", "$1$2")
            .replace("()", "")
            .replace(Elements.EACH, "");
    return List.of(loosely(fields).split("\\.", -1));
  }

  /** What {@code ship_id} in a protobuf schema shares with the generated {@code shipId_}. */
  public static String loosely(String name) {
    return name.replace("_", "").toLowerCase(Locale.ROOT);
  }
}
