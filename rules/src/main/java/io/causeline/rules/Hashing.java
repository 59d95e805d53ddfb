package io.causeline.rules;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The field paths, and the actor kinds whose ids, leave the application only as a keyed hash. */
public record Hashing(List<String> fields, List<String> actorKinds) {
  public static final Hashing NONE = new Hashing(List.of(), List.of());

  public Hashing {
    fields = List.copyOf(fields);
    actorKinds = List.copyOf(actorKinds);
  }

  /** Whether a declaration covers this path. */
  public boolean hidesField(String path) {
    return fields.stream().anyMatch(declared -> covers(declared, path));
  }

  /** Whether the ids of this kind are hashed; null stands for {@code any}. */
  public boolean hidesIdOf(@Nullable String kind) {
    return kind != null && actorKinds.contains(kind);
  }

  /** {@code cardId} covers every way to read it: {@code pay.getCardId()}, {@code card_id.value}. */
  static boolean covers(String declared, String path) {
    return dotted(path).contains(dotted(declared));
  }

  private static String dotted(String path) {
    String fields = path.replaceAll("(^|\\.)get(\\p{Lu}[^.]*\\(\\))", "$1$2").replace("()", "");
    return "." + fields.replace("_", "").toLowerCase(Locale.ROOT) + ".";
  }
}
