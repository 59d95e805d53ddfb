package io.causeline.agent.weave;

import static org.objectweb.asm.commons.InstructionAdapter.OBJECT_TYPE;

import io.causeline.agent.trace.core.Outcomes;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Adds fields, and public methods that read and write them, to a class that is being woven. */
final class AddedFields {
  private static final int HIDDEN = Opcodes.ACC_TRANSIENT | Opcodes.ACC_SYNTHETIC;

  private final ClassVisitor type;
  private final String owner;
  private final Map<String, Type> fields;

  AddedFields(ClassVisitor type, String owner, Map<String, Type> fields) {
    this.type = type;
    this.owner = owner;
    this.fields = fields;
  }

  /** A private field, and a method of the same name that reads it. */
  void property(String name, Class<?> valueType) {
    property(name, valueType, Opcodes.ACC_PRIVATE);
  }

  void property(String name, Class<?> valueType, int access) {
    fields.put(name, Type.getType(valueType));
    type.visitField(access | HIDDEN, name, Type.getDescriptor(valueType), null, null).visitEnd();
    getter(name, name, valueType);
  }

  /** A property that a method of the same name also writes. */
  void variable(String name, Class<?> valueType) {
    property(name, valueType);
    setter(name, name);
  }

  void getter(String name, String field, Class<?> resultType) {
    Type result = Type.getType(resultType);
    Bytecode code = begin(name, result);
    code.load(0, OBJECT_TYPE);
    code.getfield(owner, field, typeOf(field).getDescriptor());
    code.convert(typeOf(field), result);
    end(code, result);
  }

  /** A method with one parameter for each of these fields. */
  void setter(String name, String... written) {
    Type[] parameters = new Type[written.length];
    for (int i = 0; i < written.length; i++) {
      parameters[i] = typeOf(written[i]);
    }
    Bytecode code = begin(name, Type.VOID_TYPE, parameters);
    for (int i = 0, slot = 1; i < written.length; slot += parameters[i++].getSize()) {
      code.load(0, OBJECT_TYPE);
      code.load(slot, parameters[i]);
      code.putfield(owner, written[i], parameters[i].getDescriptor());
    }
    end(code, Type.VOID_TYPE);
  }

  /**
   * A method that passes so many objects to an access mode of the outcome's field. A call site of
   * its own makes the field's handle a constant, which the compiler needs.
   */
  void outcomeAccess(String name, String mode, Type result, int objects) {
    Type[] withThis = new Type[objects + 1];
    Arrays.fill(withThis, OBJECT_TYPE);
    Bytecode code = begin(name, result, Arrays.copyOf(withThis, objects));
    for (int slot = 0; slot <= objects; slot++) {
      code.load(slot, OBJECT_TYPE);
    }
    String linking =
        MethodType.methodType(
                CallSite.class, MethodHandles.Lookup.class, String.class, MethodType.class)
            .toMethodDescriptorString();
    Handle link =
        new Handle(
            Opcodes.H_INVOKESTATIC, Type.getInternalName(Outcomes.class), "link", linking, false);
    code.visitInvokeDynamicInsn(mode, Type.getMethodDescriptor(result, withThis), link);
    end(code, result);
  }

  private Type typeOf(String field) {
    return Objects.requireNonNull(fields.get(field), field);
  }

  private Bytecode begin(String name, Type result, Type... parameters) {
    String descriptor = Type.getMethodDescriptor(result, parameters);
    Bytecode code =
        new Bytecode(type.visitMethod(Opcodes.ACC_PUBLIC, name, descriptor, null, null));
    code.visitCode();
    return code;
  }

  private static void end(Bytecode code, Type result) {
    code.areturn(result);
    code.visitMaxs(0, 0);
    code.visitEnd();
  }
}
