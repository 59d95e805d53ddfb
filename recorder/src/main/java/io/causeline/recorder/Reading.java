package io.causeline.recorder;

import io.causeline.wire.Shape;
import org.jspecify.annotations.Nullable;

/**
 * How one kind of event is recorded for one role and one class of message.
 *
 * @param watched whether some rule names the event
 * @param fields one for each of the shape's fields
 * @param hashed for each field, whether it leaves only as a keyed hash
 */
record Reading(
    RoleReader role, boolean watched, @Nullable Shape shape, FieldPath[] fields, boolean[] hashed) {

  static Reading withoutFields(RoleReader role, boolean watched, @Nullable Shape shape) {
    return new Reading(role, watched, shape, new FieldPath[0], new boolean[0]);
  }
}
