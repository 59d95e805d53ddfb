package io.causeline.recorder.fields;

import io.causeline.wire.FieldNames;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The hashed fields, as seen from some place along a path that is not hashed. Such a path must not
 * reach one of them by other names, such as {@code copy$default$2()} for {@code card}, or {@code
 * items.head().card} for {@code items[].card}. It is asked once for each class that a path meets.
 */
public final class HashedFields {
  public static final HashedFields NONE = new HashedFields(Set.of(), false, Set.of(), false);

  /** These lead into an option, a collection or a tuple, where other ways lead too. */
  private static final Pattern OF_HOLDERS =
      Pattern.compile(
          "values?|keys?|keyset|get|orelsethrow|(head|last)(option)?|first|tooption|tostring|[0-9]+");

  /** These give what the agent reads anyway, since it takes wrappers off. */
  private static final Pattern OF_WRAPPERS =
      Pattern.compile("value|get|orelsethrow|tooption|tostring");

  private static final Pattern SLOT = Pattern.compile("[0-9]+");
  private static final Pattern COUNTING =
      Pattern.compile("(size|length|isEmpty|nonEmpty|isDefined|isPresent)[(][)]");

  /** Each hashed path, as its names. */
  private final Set<List<String>> all;

  /** Whether some kind's ids are hashed. Nothing says of which kind a reference's actor is. */
  private final boolean hidesIds;

  /** What is left of each hashed path that the steps so far have begun. */
  private final Set<List<String>> ahead;

  /** Whether the latest step went into a collection or the like. Else `first` may be a field. */
  private final boolean isInHolder;

  private HashedFields(
      Set<List<String>> all, boolean hidesIds, Set<List<String>> ahead, boolean isInHolder) {
    this.isInHolder = isInHolder;
    this.hidesIds = hidesIds;
    this.all = all;
    this.ahead = ahead;
  }

  public static HashedFields of(List<String> hashedPaths, boolean hidesIds) {
    Set<List<String>> all =
        hashedPaths.stream().map(FieldNames::inPath).collect(Collectors.toSet());
    Set<List<String>> shortest = new HashSet<>(all);
    shortest.removeIf(
        path ->
            all.stream()
                .anyMatch(it -> !it.equals(path) && Collections.indexOfSubList(path, it) >= 0));
    return new HashedFields(shortest, hidesIds, Set.of(), false);
  }

  boolean areNone() {
    return all.isEmpty() && !hidesIds;
  }

  /** Whether the steps so far have led to a hashed field. */
  boolean areReached() {
    return ahead.contains(List.of());
  }

  /**
   * Whether a path that ends here may give a hashed value, as {@code id} gives {@code id.value}.
   */
  boolean areReachedByEnd() {
    return shortened().contains(List.of());
  }

  /** After a step to a member that this class has. */
  HashedFields after(Class<?> owner, String part) {
    if (areNone()) {
      return this;
    }
    Set<String> sought = all.stream().flatMap(List::stream).collect(Collectors.toSet());
    StoredNames step = new StoredNames(owner, part, sought);
    if ((hidesIds && step.mayGiveAnId())
        || (step.isWorkedOut() && step.mayGiveAny(fieldsOnTheWay()))) {
      return with(Set.of(List.of()), false);
    }
    Set<List<String>> next = passing(step.names());
    boolean isOfValue = StoredNames.isValue(owner);
    boolean counts = COUNTING.matcher(part).matches() && !isOfValue;
    if (!step.isWorkedOut() && (!step.staysWithinValue() || counts)) {
      return with(next, false);
    }
    boolean isSlot = step.names().stream().anyMatch(it -> SLOT.matcher(it).matches());
    // A tuple's slots are apart, but a map's entry may be given as a tuple.
    ahead.stream()
        .filter(it -> it.isEmpty() || !(isSlot && SLOT.matcher(it.get(0)).matches()))
        .forEach(next::add);
    return with(next, isInHolder || !isOfValue);
  }

  /** At an element of the collection that the steps so far have led to. */
  HashedFields atElement() {
    return with(ahead, true);
  }

  /** After the {@code key} or the {@code value} of a map's entry. */
  HashedFields afterSide(String side) {
    Set<List<String>> next = passing(Set.of(side));
    ahead.stream()
        .filter(it -> it.isEmpty() || !it.get(0).matches("keys?|keyset|values?"))
        .forEach(next::add);
    return with(next, true);
  }

  /**
   * Whether taking the content out of this wrapper, with no part for it, is a hashed path's step.
   */
  boolean mayBeIn(Class<?> wrapper) {
    return !all.isEmpty()
        && !StoredNames.isLibrarys(wrapper)
        && !passing(StoredNames.ofFields(wrapper)).isEmpty();
  }

  private HashedFields with(Set<List<String>> next, boolean inHolder) {
    return new HashedFields(all, hidesIds, next, inHolder);
  }

  private Set<List<String>> passing(Set<String> names) {
    Set<List<String>> open = shortened();
    open.addAll(all);
    return open.stream()
        .filter(it -> !it.isEmpty() && names.contains(it.get(0)))
        .map(it -> it.subList(1, it.size()))
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** What is ahead, both with and without the steps into holders that it begins with. */
  private Set<List<String>> shortened() {
    Set<List<String>> open = new HashSet<>(ahead);
    Pattern skipped = isInHolder ? OF_HOLDERS : OF_WRAPPERS;
    for (List<String> rest : ahead) {
      for (int at = 0; at < rest.size() && skipped.matcher(rest.get(at)).matches(); at++) {
        open.add(rest.subList(at + 1, rest.size()));
      }
    }
    return open;
  }

  /** For each way from here to a hashed value, the names of the application's fields on it. */
  private List<List<String>> fieldsOnTheWay() {
    return Stream.concat(all.stream(), ahead.stream())
        .map(
            way -> {
              List<String> own =
                  way.stream().filter(it -> !OF_HOLDERS.matcher(it).matches()).toList();
              return own.isEmpty() ? way : own;
            })
        .toList();
  }
}
