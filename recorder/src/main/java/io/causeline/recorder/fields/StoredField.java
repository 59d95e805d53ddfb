package io.causeline.recorder.fields;

import io.causeline.recorder.base.Direct;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.jit.Stable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import org.jspecify.annotations.Nullable;

/** Reads one accessible field: {@linkplain Direct directly} if it can, and else by reflection. */
public final class StoredField {
  @Stable private final Field field;
  @Stable private final Class<?> declaring;
  @Stable private final long offset;
  @Stable private final boolean isReference;
  @Stable private final boolean isLong;
  @Stable private final boolean isInt;

  /** The declaring class's {@linkplain Direct#classWord word}, once an object has shown it. */
  @Stable private int word;

  public StoredField(Field field) {
    this.field = field;
    declaring = field.getDeclaringClass();
    boolean direct =
        Direct.ON && (field.getModifiers() & (Modifier.STATIC | Modifier.VOLATILE)) == 0;
    offset = direct ? Direct.UNSAFE.objectFieldOffset(field) : 0;
    isReference = direct && !field.getType().isPrimitive();
    isLong = direct && field.getType() == long.class;
    isInt = direct && field.getType() == int.class;
  }

  boolean isDirect() {
    return isReference || isWhole();
  }

  /** For {@link Direct#referenceAt}; 0 if the field cannot be read so. */
  public int referenceOffset() {
    return isReference ? (int) offset : 0;
  }

  public boolean isWhole() {
    return isLong || isInt;
  }

  /** The value, boxed if need be. */
  @ForceInline
  public @Nullable Object in(Object owner) {
    return isReference ? referenceIn(owner) : boxedIn(owner);
  }

  /** Call it only if the field has a {@link #referenceOffset}. */
  @ForceInline
  @Nullable Object referenceIn(Object owner) {
    return Direct.UNSAFE.getReference(checked(owner), offset);
  }

  boolean isFinal() {
    return Modifier.isFinal(field.getModifiers());
  }

  boolean isDeclaredAs(Class<?> type) {
    return field.getType() == type;
  }

  /** Call it only if the field {@link #isWhole}. */
  @ForceInline
  public long wholeIn(Object owner) {
    Object checked = checked(owner);
    return isLong ? Direct.UNSAFE.getLong(checked, offset) : Direct.UNSAFE.getInt(checked, offset);
  }

  /** Nothing is ever read from an object that lacks the field, or from null. */
  @ForceInline
  private Object checked(Object owner) {
    return Direct.classWord(owner) == word ? owner : cast(owner);
  }

  @DontInline
  private Object cast(Object owner) {
    int own = Direct.classWordToKeep(owner);
    if (own != word && owner.getClass() == declaring) {
      word = own;
    }
    return declaring.cast(owner);
  }

  @DontInline
  private @Nullable Object boxedIn(Object owner) {
    try {
      return isLong ? Long.valueOf(wholeIn(owner)) : field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field.getName(), e);
    }
  }
}
