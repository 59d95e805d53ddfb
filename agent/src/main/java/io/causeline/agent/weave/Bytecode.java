package io.causeline.agent.weave;

import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.InstructionAdapter;

/** The few instruction sequences that hooks and grafts need beyond ASM's own. */
final class Bytecode extends InstructionAdapter {
  static final Type THROWABLE = Type.getObjectType("java/lang/Throwable");

  /** By a type's sort, from boolean to double. */
  private static final String[] BOXES = {
    "Boolean", "Character", "Byte", "Short", "Integer", "Float", "Long", "Double"
  };

  Bytecode(MethodVisitor target) {
    super(Opcodes.ASM9, target);
  }

  static boolean isReference(Type type) {
    return type.getSort() >= Type.ARRAY;
  }

  /** A type as a stack map frame names it. */
  static Object inFrame(Type type) {
    return switch (type.getSort()) {
      case Type.OBJECT, Type.ARRAY -> type.getInternalName();
      case Type.LONG -> Opcodes.LONG;
      case Type.FLOAT -> Opcodes.FLOAT;
      case Type.DOUBLE -> Opcodes.DOUBLE;
      default -> Opcodes.INTEGER;
    };
  }

  /** Pushes null or 0. */
  void pushDefault(Type type) {
    switch (type.getSort()) {
      case Type.OBJECT, Type.ARRAY -> aconst(null);
      case Type.LONG -> lconst(0);
      case Type.FLOAT -> fconst(0);
      case Type.DOUBLE -> dconst(0);
      default -> iconst(0);
    }
  }

  /** Casts or boxes the value on top of the stack. Any other change is a mistake in a hook. */
  void convert(Type from, Type to) {
    if (from.equals(to)) {
      return;
    } else if (!isReference(to)) {
      throw new IllegalArgumentException(from.getClassName() + " is no " + to.getClassName());
    } else if (!isReference(from)) {
      Type box = Type.getObjectType("java/lang/" + BOXES[from.getSort() - Type.BOOLEAN]);
      invokestatic(box.getInternalName(), "valueOf", Type.getMethodDescriptor(box, from), false);
    }
    if (!to.equals(OBJECT_TYPE)) {
      checkcast(to);
    }
  }
}
