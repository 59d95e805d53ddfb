package io.causeline.recorder.fields;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the sender has to know of a {@code Reading}. */
public final class Definition {
  public final Role role;
  public final IdForm idForm;
  public final @Nullable Shape shape;

  /** For each field, whether it leaves only as a keyed hash. */
  public final boolean[] hashed;

  public final boolean hashesAField;

  /** The role's place among those of its assignment, once this has been decoded. */
  public int roleNumber;

  public Definition(Role role, IdForm idForm, @Nullable Shape shape, boolean[] hashed) {
    this.role = role;
    this.idForm = idForm;
    this.shape = shape;
    this.hashed = hashed;
    boolean any = false;
    for (boolean one : hashed) {
      any |= one;
    }
    hashesAField = any;
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    role.write(out);
    out.varint(idForm.ordinal()).varint(hashed.length);
    for (boolean field : hashed) {
      out.int8(field ? 1 : 0);
    }
    if (shape != null) {
      shape.write(out);
    }
    return out.toArray();
  }

  /** A batch's writer tells roles and shapes apart by identity, so equal ones are shared. */
  public static Definition decode(byte[] bytes, List<Role> roles, Map<Shape, Shape> shapes) {
    ByteReader in = new ByteReader(bytes);
    Role role = Role.read(in);
    if (!roles.contains(role)) {
      roles.add(role);
    }
    int roleNumber = roles.indexOf(role);
    IdForm idForm = in.oneOf(IdForm.values());
    boolean[] hashed = new boolean[in.count()];
    for (int field = 0; field < hashed.length; field++) {
      hashed[field] = in.int8() != 0;
    }
    Shape shape =
        in.remaining() == 0 ? null : shapes.computeIfAbsent(Shape.read(in), first -> first);
    Definition definition = new Definition(roles.get(roleNumber), idForm, shape, hashed);
    definition.roleNumber = roleNumber;
    return definition;
  }
}
