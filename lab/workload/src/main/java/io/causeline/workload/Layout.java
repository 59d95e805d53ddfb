package io.causeline.workload;

import io.causeline.truth.Field;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A message class seen as a row of longs, which is how it is both logged and sent. */
public final class Layout {
  /** No message has more fields than this. */
  public static final int FIELDS_MAX = 4;

  /** No message is encoded in more bytes than this. */
  public static final int BYTES_MAX = 1 + FIELDS_MAX * Long.BYTES;

  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final List<Layout> ALL = describeAll();
  private static final ClassValue<Layout> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          return ALL.stream().filter(layout -> layout.type == type).findAny().orElseThrow();
        }
      };

  private final int index;
  private final Class<?> type;
  private final List<Field> fields = new ArrayList<>();
  private final List<MethodHandle> getters = new ArrayList<>();
  private final MethodHandle fromRow;

  private Layout(int index, Class<?> type) throws ReflectiveOperationException {
    this.index = index;
    this.type = type;
    MethodHandle self =
        MethodHandles.identity(type).asType(MethodType.methodType(type, Message.class));
    fromRow = describe(type, "", self).asType(MethodType.methodType(Message.class, long[].class));
    if (Message.OfOneCarrier.class.isAssignableFrom(type)) {
      fields.add(Field.number("carrier()"));
      getters.add(
          LOOKUP
              .findVirtual(type, "carrier", MethodType.methodType(long.class))
              .asType(MethodType.methodType(long.class, Message.class)));
    }
  }

  /** Every message class, in the order of {@link #index}. */
  public static List<Layout> all() {
    return ALL;
  }

  public static Layout of(Message message) {
    return BY_CLASS.get(message.getClass());
  }

  /** Reads what {@link #encode} wrote. */
  public static Message decode(ByteBuffer in) {
    Layout layout = ALL.get(in.get());
    long[] row = new long[layout.fields.size()];
    for (int i = 0; i < row.length; i++) {
      row[i] = in.getLong();
    }
    try {
      return (Message) layout.fromRow.invokeExact(row);
    } catch (Throwable e) {
      throw new IllegalArgumentException("not a " + layout.type.getSimpleName(), e);
    }
  }

  public static void encode(Message message, ByteBuffer out) {
    Layout layout = of(message);
    out.put((byte) layout.index);
    for (int i = 0; i < layout.fields.size(); i++) {
      out.putLong(layout.value(message, i));
    }
  }

  public int index() {
    return index;
  }

  public Class<?> type() {
    return type;
  }

  List<Field> fields() {
    return fields;
  }

  long[] row(Message message) {
    long[] row = new long[fields.size()];
    for (int i = 0; i < row.length; i++) {
      row[i] = value(message, i);
    }
    return row;
  }

  private long value(Message message, int field) {
    try {
      return (long) getters.get(field).invokeExact(message);
    } catch (Throwable e) {
      throw new IllegalArgumentException("not a " + type.getSimpleName(), e);
    }
  }

  /** Adds the fields of the record that {@code reach} finds, and returns its maker from a row. */
  private MethodHandle describe(Class<?> record, String prefix, MethodHandle reach)
      throws ReflectiveOperationException {
    RecordComponent[] parts = record.getRecordComponents();
    MethodHandle[] makers = new MethodHandle[parts.length];
    for (int i = 0; i < parts.length; i++) {
      Class<?> part = parts[i].getType();
      String name = prefix + parts[i].getName();
      MethodHandle getter =
          MethodHandles.filterReturnValue(reach, LOOKUP.unreflect(parts[i].getAccessor()));
      makers[i] =
          part.isRecord() ? describe(part, name + ".", getter) : addField(part, name, getter);
    }
    Class<?>[] types = Arrays.stream(parts).map(RecordComponent::getType).toArray(Class<?>[]::new);
    MethodHandle constructor = LOOKUP.unreflectConstructor(record.getConstructor(types));
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(constructor, 0, makers),
        MethodType.methodType(record, long[].class),
        new int[parts.length]);
  }

  private MethodHandle addField(Class<?> part, String name, MethodHandle getter)
      throws ReflectiveOperationException {
    MethodHandle number = getter;
    MethodHandle maker =
        MethodHandles.explicitCastArguments(
            MethodHandles.insertArguments(
                MethodHandles.arrayElementGetter(long[].class), 1, fields.size()),
            MethodType.methodType(part.isEnum() ? int.class : part, long[].class));
    if (part.isEnum()) {
      Object[] constants = part.getEnumConstants();
      number =
          MethodHandles.filterReturnValue(
              getter, LOOKUP.findVirtual(part, "ordinal", MethodType.methodType(int.class)));
      maker =
          MethodHandles.filterReturnValue(
              maker, MethodHandles.arrayElementGetter(constants.getClass()).bindTo(constants));
      fields.add(
          Field.oneOf(name, Arrays.stream(constants).map(Object::toString).toArray(String[]::new)));
    } else {
      fields.add(Field.number(name));
    }
    getters.add(number.asType(MethodType.methodType(long.class, Message.class)));
    return maker;
  }

  private static List<Layout> describeAll() {
    List<Layout> all = new ArrayList<>();
    try {
      for (Class<?> type : Message.class.getPermittedSubclasses()) {
        all.add(new Layout(all.size(), type));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
    return List.copyOf(all);
  }
}
