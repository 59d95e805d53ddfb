package io.causeline.recorder.fields;

import io.causeline.recorder.base.ClassTable;
import io.causeline.recorder.base.Direct;
import io.causeline.recorder.fields.ElementSources.Listing;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.jit.Stable;
import io.causeline.recorder.ring.Payload;
import io.causeline.wire.Elements;
import io.causeline.wire.FieldNames;
import io.causeline.wire.Values;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one field, such as {@code order.customer.id()}, from messages of one class. */
public final class FieldPath {
  /** The path up to its first collection, or else all of it. */
  private final String head;

  private final String[] parts;
  private final Step first;

  /** Null while the path is not known to be one or two stored fields. */
  @Stable private @Nullable Stored stored;

  /** The rest of the path after {@link #head}. Null unless a collection's elements are read. */
  private final @Nullable String ofElements;

  /**
   * What reads the elements unless the path {@link #isGuarded}, and then each last step has one.
   */
  private final @Nullable ElementPath elements;

  private final AllowedMethods methods;

  /** Whether there are hashed fields that a later part must keep away from. */
  private final boolean isGuarded;

  /**
   * One part, as found in one class after the classes before it.
   *
   * @param contents takes the member's value out of its wrappers
   * @param next the next part, in each class that the value turns out to have
   */
  private record Step(
      PathPart member,
      HashedFields secrets,
      Contents contents,
      ClassTable<Step> next,
      @Nullable ElementPath elements) {}

  /** A collection's elements, or null if they cannot be read, and what reads them. */
  private record Listed(ElementPath path, @Nullable Listing listing) {}

  /**
   * A path that needs no look-up.
   *
   * @param outer null if the path has only one part
   * @param innerWord the {@linkplain Direct#classWord word} of the outer field's declared class
   */
  private record Stored(
      @Nullable StoredField outer, int innerWord, StoredField last, boolean isWhole) {
    /** Returns false, and has put nothing, if the value needs more than reading. */
    @ForceInline
    boolean read(Object message, Payload into) {
      Object owner = outer == null ? message : outer.referenceIn(message);
      if (owner == null || (outer != null && Direct.classWord(owner) != innerWord)) {
        return false;
      } else if (isWhole) {
        into.putWhole(last.wholeIn(owner));
        return true;
      }
      Object value = last.referenceIn(owner);
      if (!Contents.isPlain(value)) {
        return false;
      }
      into.put(value);
      return true;
    }
  }

  public FieldPath(Class<?> messageClass, String path, AllowedMethods methods) {
    this(messageClass, path, methods, HashedFields.NONE);
  }

  /** Whatever of the {@code secrets} the path would reach is unreadable. */
  public FieldPath(
      Class<?> messageClass, String path, AllowedMethods methods, HashedFields secrets) {
    this(path, methods, secrets, messageClass, part -> PathParts.find(messageClass, part, methods));
  }

  /** Whether the class lacks the path's first part. */
  public static boolean isAbsent(Class<?> messageClass, String path) {
    return PathParts.find(messageClass, path.split("\\.|(?<=\\[])", 2)[0]) == PathPart.ABSENT;
  }

  public static FieldPath of(String name, PathPart member) {
    return new FieldPath(
        name, AllowedMethods.ONLY_HARMLESS, HashedFields.NONE, null, only -> member);
  }

  /** For the rest of a path after an element, such as {@code .sku}. It may be empty. */
  static FieldPath fromElement(String rest, AllowedMethods methods, HashedFields secrets) {
    return new FieldPath(rest, methods, secrets, null, none -> PathPart.SELF);
  }

  private FieldPath(
      String path,
      AllowedMethods methods,
      HashedFields secrets,
      @Nullable Class<?> owner,
      Function<String, PathPart> findFirst) {
    this.methods = methods;
    int each = path.indexOf(Elements.EACH);
    int end = each < 0 ? path.length() : each + Elements.EACH.length();
    head = path.substring(0, end);
    parts = head.split("\\.");
    isGuarded = parts.length > 1 && !secrets.areNone();
    ofElements = each < 0 ? null : path.substring(end);
    first = step(findFirst.apply(parts[0]), owner, 0, secrets);
    elements = ofElements == null ? null : new ElementPath(ofElements, methods, first.secrets);
    StoredField only = parts.length == 1 && each < 0 ? first.member.asStored() : null;
    stored = only == null ? null : new Stored(null, 0, only, only.isWhole());
  }

  public boolean callsMethod() {
    return elements != null || head.contains("()");
  }

  public boolean readsElements() {
    return elements != null;
  }

  /** Puts the field's value. It needs {@code listed} only if it {@link #readsElements}. */
  @ForceInline
  public void read(Object message, Payload into, @Nullable Listings listed) {
    Stored known = stored;
    if (known == null || !known.read(message, into)) {
      readAny(message, into, listed);
    }
  }

  @DontInline
  private void readAny(Object message, Payload into, @Nullable Listings listed) {
    int start = into.at;
    try {
      if (elements != null) {
        Listed found = listIn(message, elements, Objects.requireNonNull(listed));
        found.path.putAll(found.listing, into, listed);
        return;
      }
      Object value = walk(message, into, null);
      if (value != into) {
        into.put(value);
      }
    } catch (Throwable thrownByTheApplication) {
      into.at = start;
      into.put(Values.UNREADABLE);
    }
  }

  /** Puts what it finds in one element, as {@link ElementPath#putEach} does. */
  int putWithin(@Nullable Object element, Payload into, int room, Listings listed)
      throws Throwable {
    Object ofNull = parts.length == 1 ? null : Values.UNREADABLE;
    if (elements != null) {
      Listed within =
          element == null
              ? new Listed(elements, elements.list(ofNull))
              : listIn(element, elements, listed);
      return within.path.putEach(within.listing, into, room, listed);
    } else if (element == null) {
      into.put(ofNull);
    } else {
      readAny(element, into, listed);
    }
    return room;
  }

  private Listed listIn(Object owner, ElementPath each, Listings listed) throws Throwable {
    var byOwner = listed.at(head);
    if (!isGuarded) {
      if (!byOwner.containsKey(owner)) {
        byOwner.put(owner, each.list(valueIn(owner)));
      }
      return new Listed(each, byOwner.get(owner));
    }
    // Another path may have listed it. What is hashed from there on depends on the way there.
    Step[] last = {first};
    Object collection = valueIn(owner, last);
    if (collection == Values.UNREADABLE) {
      return new Listed(each, null);
    } else if (!byOwner.containsKey(owner)) {
      byOwner.put(owner, each.list(collection));
    }
    ElementPath own = last[0].elements;
    // With none, the way has ended at an empty option.
    return own == null ? new Listed(each, each.list(null)) : new Listed(own, byOwner.get(owner));
  }

  /** The value if nothing can ever change it, and otherwise null. */
  public @Nullable Object fixedValueIn(Object message) {
    Object value = elements == null ? message : null;
    Step step = first;
    for (int part = 0; value != null && part < parts.length; part++) {
      step = part == 0 ? first : next(step, part, value.getClass());
      StoredField field = step.member.asStored();
      value = field != null && field.isFinal() ? field.in(value) : null;
    }
    return Contents.isPlain(value) || value instanceof Boolean ? value : null;
  }

  /** The value, boxed if need be. */
  @Nullable Object valueIn(Object message) {
    return valueIn(message, null);
  }

  private @Nullable Object valueIn(Object message, Step @Nullable [] last) {
    try {
      return walk(message, null, last);
    } catch (Throwable thrownByTheApplication) {
      return Values.UNREADABLE;
    }
  }

  /** Returns the value, or else the payload into which it has put a primitive. */
  private @Nullable Object walk(Object message, @Nullable Payload into, Step @Nullable [] last)
      throws Throwable {
    Object owner = message;
    Step step = first;
    for (int part = 1; part < parts.length; part++) {
      owner = step.member.object(owner);
      if (owner == null || owner == Values.UNREADABLE) {
        return Values.UNREADABLE;
      }
      Step before = step;
      step = next(before, part, owner.getClass());
      if (stored == null && parts.length == 2 && elements == null) {
        learn(owner, step.member);
      }
      if (step.member == PathPart.ABSENT) {
        Object wrapper = owner;
        owner = holder(before, part, owner);
        if (owner == null) {
          return null;
        }
        step = next(before, part, owner.getClass());
        if (step.member == PathPart.ABSENT
            && owner != wrapper
            && parts[part].equals(FieldNames.CONTENT)) {
          step = itself(before, part);
        }
      }
    }
    if (last != null) {
      last[0] = step;
    }
    PathPart member = step.member;
    return into != null && member.putPrimitive(owner, into)
        ? into
        : step.contents.plain(member.object(owner));
  }

  /** The outer field keeps its declared class loaded, so no other can get that one's word. */
  private void learn(Object inner, PathPart second) {
    StoredField outer = first.member.asStored();
    StoredField last = second.asStored();
    if (outer != null && last != null && outer.isDeclaredAs(inner.getClass())) {
      stored = new Stored(outer, Direct.classWordToKeep(inner), last, last.isWhole());
    }
  }

  /** A part that a wrapper lacks is its content's. Null if the wrapper is empty. */
  private @Nullable Object holder(Step before, int part, Object value) throws Throwable {
    Object holder = value;
    for (int depth = 0; depth < Contents.DEPTH_MAX && holder != null; depth++) {
      if (next(before, part, holder.getClass()).member != PathPart.ABSENT) {
        break;
      }
      PathPart content = before.contents.contentOf(holder.getClass());
      if (content == PathPart.ABSENT) {
        break;
      }
      holder = content.object(holder);
    }
    return holder;
  }

  private Step next(Step before, int part, Class<?> type) {
    Step known = before.next.get(type);
    return known != null
        ? known
        : before.next.put(type, step(find(type, parts[part]), type, part, before.secrets));
  }

  /**
   * The step for the {@code value} of a wrapper's content, which is kept under no value's class.
   */
  private Step itself(Step before, int part) {
    Step known = before.next.get(void.class);
    return known != null
        ? known
        : before.next.put(void.class, step(PathPart.SELF, null, part, before.secrets));
  }

  private Step step(PathPart member, @Nullable Class<?> owner, int part, HashedFields before) {
    if (member == PathPart.ABSENT || member == PathPart.UNREADABLE) {
      return new Step(member, before, new Contents(), new ClassTable<>(), null);
    }
    HashedFields after = owner == null ? before : before.after(owner, parts[part]);
    boolean isLast = part == parts.length - 1;
    boolean isEnd = isLast && ofElements == null;
    boolean isSecret = isEnd ? after.areReachedByEnd() : after.areReached();
    ElementPath each =
        isLast && isGuarded && ofElements != null
            ? new ElementPath(ofElements, methods, after)
            : null;
    return new Step(
        isSecret ? PathPart.UNREADABLE : member,
        after,
        new Contents(after),
        new ClassTable<>(),
        each);
  }

  private PathPart find(Class<?> type, String part) {
    // Some's own field would hide one of the same name in its content.
    if (part.equals(FieldNames.CONTENT) && type.getName().equals("scala.Some")) {
      return PathPart.ABSENT;
    }
    boolean erased =
        part.equals(FieldNames.CONTENT)
            && Modules.isJdk(type)
            && !Enum.class.isAssignableFrom(type)
            && first.contents.contentOf(type) == PathPart.ABSENT;
    return erased ? PathPart.SELF : PathParts.find(type, part, methods);
  }
}
