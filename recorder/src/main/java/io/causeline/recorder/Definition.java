package io.causeline.recorder;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the sender has to know of a {@link Reading}. */
final class Definition {
  final Role role;
  final IdForm idForm;
  final @Nullable Shape shape;

  /** For each field, whether it leaves only as a keyed hash. */
  final boolean[] hashed;

  /** The role's place among those of its assignment, once this has been decoded. */
  int roleNumber;

  Definition(Role role, IdForm idForm, @Nullable Shape shape, boolean[] hashed) {
    this.role = role;
    this.idForm = idForm;
    this.shape = shape;
    this.hashed = hashed;
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter();
    role.write(out);
    out.varint(idForm.ordinal()).int8(shape == null ? 0 : 1);
    if (shape != null) {
      shape.write(out);
    }
    for (boolean field : hashed) {
      out.int8(field ? 1 : 0);
    }
    return out.toArray();
  }

  /** A batch's writer tells roles and shapes apart by identity, so equal ones are shared. */
  static Definition decode(byte[] bytes, List<Role> roles, Map<Shape, Shape> shapes) {
    ByteReader in = new ByteReader(bytes);
    Role role = Role.read(in);
    if (!roles.contains(role)) {
      roles.add(role);
    }
    int roleNumber = roles.indexOf(role);
    IdForm idForm = in.oneOf(IdForm.values());
    Shape shape = in.int8() == 0 ? null : shapes.computeIfAbsent(Shape.read(in), first -> first);
    boolean[] hashed = new boolean[in.remaining()];
    for (int field = 0; field < hashed.length; field++) {
      hashed[field] = in.int8() != 0;
    }
    Definition definition = new Definition(roles.get(roleNumber), idForm, shape, hashed);
    definition.roleNumber = roleNumber;
    return definition;
  }
}
