package io.causeline.engine.host;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import org.jspecify.annotations.Nullable;

/** Says which of the rules' names fit records that were made under other rules. */
public interface Naming {
  /** For records whose agents ran these very rules. */
  Naming AS_RECORDED =
      new Naming() {
        @Override
        public Role of(Role role) {
          return role;
        }

        @Override
        public @Nullable Shape of(Role role, @Nullable Shape shape, RecordKind kind) {
          return shape;
        }
      };

  /** Any thread may call either method, also with what it has returned. */
  Role of(Role role);

  @Nullable Shape of(Role role, @Nullable Shape shape, RecordKind kind);
}
