package io.causeline.recorder.fields;

import io.causeline.recorder.fields.ElementSources.Listing;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * The collections that have been listed for one record. Rules pair the fields of an element by
 * position, so all must come from one listing, even if another thread changes the collection.
 */
public final class Listings {
  private final Map<String, IdentityHashMap<Object, Listing>> byPath = new HashMap<>(4);

  /** Those at this path, by the object from which the path starts. */
  IdentityHashMap<Object, Listing> at(String path) {
    return byPath.computeIfAbsent(path, none -> new IdentityHashMap<>(2));
  }
}
