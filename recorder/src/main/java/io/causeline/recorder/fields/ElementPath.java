package io.causeline.recorder.fields;

import io.causeline.recorder.fields.ElementSources.Side;
import io.causeline.recorder.ring.Payload;
import io.causeline.wire.Elements;
import io.causeline.wire.Values;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the rest of a path, after its {@link Elements#EACH}, from each element of a collection. */
final class ElementPath {
  /** A collection that would take its record past 64 KB is unreadable. */
  private static final int WORDS_MAX = 8_000;

  private static final Pattern OF_ENTRY = Pattern.compile("\\.(key|value)((?:[.\\[].*)?)");

  private final ElementSources sources = new ElementSources();
  private final FieldPath ofElement;

  /** Null unless the rest begins with a side of a map's entry. */
  private final @Nullable Side side;

  private final FieldPath ofSide;

  ElementPath(String rest) {
    ofElement = FieldPath.fromElement(rest);
    Matcher entry = OF_ENTRY.matcher(rest);
    side = entry.matches() ? Side.valueOf(entry.group(1).toUpperCase(Locale.ROOT)) : null;
    ofSide = side == null ? ofElement : FieldPath.fromElement(entry.group(2));
  }

  /** Puts one value: the {@link Elements}, or else {@link Values#UNREADABLE}. */
  void putAll(@Nullable Object collection, Payload into) throws Throwable {
    int start = into.at;
    int first = into.beginElements();
    if (putEach(collection, into, Elements.COUNT_MAX) >= 0) {
      into.endElements(first);
    } else {
      into.at = start;
      into.put(Values.UNREADABLE);
    }
  }

  /**
   * Puts one value for each element, or for each of those within it.
   *
   * @param room how many more elements may be read, at any depth
   * @return the room that is left, which is negative if not all could be read
   */
  int putEach(@Nullable Object collection, Payload into, int room) throws Throwable {
    List<@Nullable Object> elements = sources.list(collection, side, room + 1);
    if (elements == null) {
      return -1;
    }
    FieldPath rest = side != null && sources.isMap(collection) ? ofSide : ofElement;
    int left = room - elements.size();
    for (int at = 0; at < elements.size() && left >= 0; at++) {
      left = rest.putWithin(elements.get(at), into, left);
      left = into.at > WORDS_MAX ? -1 : left;
    }
    return left;
  }
}
