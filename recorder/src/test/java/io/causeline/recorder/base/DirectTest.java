package io.causeline.recorder.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import io.causeline.recorder.fields.StoredField;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** The build runs this both with direct access and without. */
class DirectTest {
  static class Parcel {
    static final String KIND = "parcel";

    final byte small = -3;
    final int count = -7;
    final long id = -1L << 40;
    final double weight = 0.5;
    final String name = "p";
    volatile long changing = 9;
  }

  static final class Express extends Parcel {}

  @Test
  void isOnExactlyWhereTheJdkIsOpenToIt() {
    assertThat(Direct.ON).isEqualTo(Boolean.getBoolean("direct"));
  }

  @Test
  void aFieldIsReadAsReflectionReadsItAndOnlyFromItsOwnClass() throws IllegalAccessException {
    for (Field field : Parcel.class.getDeclaredFields()) {
      field.setAccessible(true);
      StoredField stored = new StoredField(field);
      assertThat(stored.in(new Parcel())).isEqualTo(field.get(new Parcel()));
      assertThat(stored.in(new Express())).isEqualTo(field.get(new Parcel()));
      if (!field.getName().equals("KIND")) {
        assertThatRuntimeException().isThrownBy(() -> stored.in("no parcel"));
      }
    }
  }

  @Test
  void noWordOutsideAMemoryIsTouched() {
    Memory memory = Memory.of(ByteBuffer.allocateDirect(4 * Long.BYTES));
    memory.set(3, 42);
    assertThat(memory.compareAndSet(3, 42, 43)).isTrue();
    assertThat(memory.getVolatile(3)).isEqualTo(43);
    assertThatIndexOutOfBoundsException().isThrownBy(() -> memory.set(4, 1));
    assertThatIndexOutOfBoundsException().isThrownBy(() -> memory.set(-1, 1));
  }
}
