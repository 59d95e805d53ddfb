package io.causeline.recorder.fields;

import static java.util.stream.Collectors.toSet;

import io.causeline.recorder.base.ClassTable;
import io.causeline.recorder.base.Privileged;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows the collections and maps that only store their elements. Going through any other might run
 * the application's code, load from a database, or use the collection up.
 */
final class PlainCollections {
  private static final int WRAPPERS_MAX = 16;

  /** In these patterns, a slash stands for the dollar sign in a class's name. */
  private static final Pattern PLAIN =
      names(
          """
          java[.]util[.](
              (ArrayList|LinkedList|ArrayDeque|Vector|PriorityQueue|Hashtable|EnumMap
                |(Linked|Identity)?Hash(Map|Set)|Tree(Map|Set)|(Regular|Jumbo)EnumSet
                |concurrent[.](CopyOnWriteArray(List|Set)|(Array|Linked)Blocking(Queue|Deque)
                  |Concurrent(HashMap|SkipList(Map|Set)|Linked(Queue|Deque)))
              )(/((Linked)?(KeySet|Values|EntrySet)(View)?|SubList|(A|De)scendingSubMap))?
              |Arrays/ArrayList|ImmutableCollections/((List|Set)(12|N)|Map[1N]|SubList)
              |Collections/((Empty|Singleton)(List|Set|Map)|CopiesList))
          |scala[.]collection[.](immutable|mutable|concurrent)[.](
              /colon/colon|Nil/|Vector[0-6]?/?|Array(Buffer|Deque)|ListBuffer|Stack|WrappedString
              |(Set|Map)/(Empty)?(Set|Map)[1-4/]
              |(ArraySeq|WrappedArray|(Numeric)?Range|Queue
                |(Hash|LinkedHash|List|Tree|Trie|Int|Long|AnyRef|Vector|TreeSeq|Seq|Bit)(Set|Map)
              )(/[A-Za-z0-9]+/?)?)
          |scala[.]Enumeration/ValueSet
          |(org[.]apache[.]pekko|akka)[.]util[.]ByteString/ByteString(1C?|s)
          |.*[.]protobuf(v3[.]internal)?[.](
              (Int|Long|Float|Double|Boolean|Protobuf|LazyString)ArrayList|UnmodifiableLazyStringList
              |Internal/(IntList|List|Map)Adapter|MapField/Muta(ta)?bilityAwareMap)
          |.*com[.]google[.]common[.]collect[.]
              (Regular|Singleton|JdkBacked)?Immutable(Sorted|Enum|Bi|As)?(List|Set|Map|Multiset)
              (/?(KeySet|Values|SubList))?
          |kotlin[.]collections[.](Empty(List|Set|Map)|builders[.](List|Set|Map)Builder)
          |org[.]apache[.]avro[.]generic[.]GenericData/Array
          """);

  /** Classes that are as plain as what they wrap, by the field that holds that. */
  private static final Map<String, Pattern> WRAPPERS =
      Map.of(
          "c",
          names("java[.]util[.]Collections/(Unmodifiable|Synchronized|Checked)[A-Za-z]+(?<!Map)"),
          "m",
          names(
              "java[.]util[.]Collections/(Unmodifiable|Synchronized|Checked|SetFrom)[A-Za-z]*Map"),
          "root",
          names("java[.]util[.]AbstractList/(RandomAccess)?SubList"),
          "base",
          names("java[.]util[.]ReverseOrderListView/(Non)?Rand"),
          "this$0",
          names("java[.]util[.]AbstractMap/[12]"),
          "underlying",
          names("scala[.]collection[.](convert[.][A-Za-z]*Wrappers/[A-Za-z]+|.*Map/WithDefault)"),
          "$outer",
          names(
              """
              scala[.]collection[.](immutable[.])?(
                  MapOps//anon/1|Map(Ops|Like)/[A-Za-z]*(KeySet|ValuesIterable))
              """));

  /**
   * @param wrapped the field whose value must be plain too, or null
   */
  private record Kind(boolean isKnown, @Nullable Field wrapped) {}

  private static final ClassTable<Kind> KINDS = new ClassTable<>();

  private PlainCollections() {}

  static boolean includes(Object collection) throws IllegalAccessException {
    Object inner = collection;
    for (int depth = 0; inner != null && depth <= WRAPPERS_MAX; depth++) {
      Class<?> type = inner.getClass();
      Kind known = KINDS.get(type);
      Kind kind = known != null ? known : KINDS.put(type, Privileged.get(() -> kindOf(type)));
      if (kind.wrapped == null) {
        return kind.isKnown;
      }
      inner = kind.wrapped.get(inner);
    }
    return false;
  }

  private static Kind kindOf(Class<?> type) {
    for (Map.Entry<String, Pattern> wrapper : WRAPPERS.entrySet()) {
      if (isAmong(wrapper.getValue(), type)) {
        Field wrapped = field(type, wrapper.getKey());
        return new Kind(wrapped != null, wrapped);
      }
    }
    for (Class<?> base = type; base != null; base = base.getSuperclass()) {
      if (isAmong(PLAIN, base)) {
        return new Kind(base == type || overridesNothing(type, base), null);
      }
    }
    return new Kind(false, null);
  }

  private static boolean overridesNothing(Class<?> type, Class<?> base) {
    Set<String> inherited = Stream.of(base.getMethods()).map(Method::getName).collect(toSet());
    return !Modifier.isAbstract(base.getModifiers())
        && Stream.of(type.getMethods())
            .filter(method -> !method.getDeclaringClass().isAssignableFrom(base))
            .noneMatch(method -> inherited.contains(method.getName()));
  }

  /** Scala puts its class's name before that of a field which an inner class uses. */
  private static @Nullable Field field(Class<?> type, String name) {
    for (Class<?> at = type; at != null; at = at.getSuperclass()) {
      for (Field field : at.getDeclaredFields()) {
        if (field.getName().equals(name) || field.getName().endsWith("$$" + name)) {
          return field.trySetAccessible() ? field : null;
        }
      }
    }
    return null;
  }

  private static boolean isAmong(Pattern names, Class<?> type) {
    return names.matcher(type.getName().replace('$', '/')).matches();
  }

  private static Pattern names(String pattern) {
    return Pattern.compile(pattern, Pattern.COMMENTS);
  }
}
