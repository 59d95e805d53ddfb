package io.causeline.recorder.fields;

import io.causeline.recorder.fields.ElementSources.Listing;
import io.causeline.recorder.fields.ElementSources.Side;
import io.causeline.recorder.ring.Payload;
import io.causeline.wire.Elements;
import io.causeline.wire.Values;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the rest of a path, after its {@link Elements#EACH}, from each element of a collection. */
final class ElementPath {
  /** Each path has 64 KB of its own, so that another rule's path does not use up its room. */
  private static final int WORDS_MAX = 8_000;

  /** All of a record's together have 256 KB, which the smallest ring can hold. */
  private static final int RECORD_WORDS_MAX = 4 * WORDS_MAX;

  private static final Pattern OF_ENTRY = Pattern.compile("\\.(key|value)((?:[.\\[].*)?)");

  private final ElementSources sources = new ElementSources();
  private final FieldPath ofElement;

  /** Null unless the rest begins with a side of a map's entry. */
  private final @Nullable Side side;

  private final FieldPath ofSide;

  ElementPath(String rest, AllowedMethods methods, HashedFields secrets) {
    ofElement = FieldPath.fromElement(rest, methods, secrets.atElement());
    Matcher entry = OF_ENTRY.matcher(rest);
    side = entry.matches() ? Side.valueOf(entry.group(1).toUpperCase(Locale.ROOT)) : null;
    ofSide =
        side == null
            ? ofElement
            : FieldPath.fromElement(entry.group(2), methods, secrets.afterSide(entry.group(1)));
  }

  /** Null if the collection cannot be read. It lists one too many of a longer one. */
  @Nullable Listing list(@Nullable Object collection) throws Throwable {
    return sources.list(collection, Elements.COUNT_MAX + 1);
  }

  /** Puts one value: the {@link Elements}, or else {@link Values#UNREADABLE}. */
  void putAll(@Nullable Listing elements, Payload into, Listings listed) throws Throwable {
    int start = into.at;
    int first = into.beginElements();
    if (putEach(elements, into, Elements.COUNT_MAX, listed) >= 0) {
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
  int putEach(@Nullable Listing elements, Payload into, int room, Listings listed)
      throws Throwable {
    if (elements == null || (elements.ofMap() && side == null)) {
      return -1;
    }
    FieldPath rest = elements.ofMap() ? ofSide : ofElement;
    int left = room - elements.size();
    int end = Math.min(into.at + WORDS_MAX, RECORD_WORDS_MAX);
    for (int at = 0; at < elements.size() && left >= 0; at++) {
      left = rest.putWithin(elements.get(at, side), into, left, listed);
      left = into.at > end ? -1 : left;
    }
    return left;
  }
}
