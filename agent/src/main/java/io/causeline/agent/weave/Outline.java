package io.causeline.agent.weave;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Moves one call, or one access to a field, into a private method of its own, which can then be
 * hooked like any other. See {@link Hook#at}.
 */
final class Outline {
  private static final int HIDDEN =
      Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;

  private Outline() {}

  /**
   * The owner and name of what the instruction calls, reads or writes. Null if it cannot be moved.
   */
  static @Nullable String memberOf(AbstractInsnNode step) {
    if (step instanceof MethodInsnNode call && !call.name.equals(Hook.CONSTRUCTOR)) {
      return call.owner + "." + Site.plainName(call.name);
    }
    if (step instanceof FieldInsnNode field && field.getOpcode() >= Opcodes.GETFIELD) {
      String write = field.getOpcode() == Opcodes.PUTFIELD ? "=" : "";
      return field.owner + "." + Site.plainName(field.name) + write;
    }
    return null;
  }

  /**
   * Returns the new method, whose parameters are the instruction's operands.
   *
   * @param passesThis whether the old method's receiver follows them
   */
  static MethodNode move(
      String owner,
      boolean isInterface,
      MethodNode from,
      AbstractInsnNode step,
      String name,
      boolean passesThis) {
    List<Type> operands = new ArrayList<>();
    Type result;
    if (step instanceof MethodInsnNode call) {
      if (call.getOpcode() != Opcodes.INVOKESTATIC) {
        operands.add(
            Type.getObjectType(call.getOpcode() == Opcodes.INVOKESPECIAL ? owner : call.owner));
      }
      operands.addAll(List.of(Type.getArgumentTypes(call.desc)));
      result = Type.getReturnType(call.desc);
    } else {
      FieldInsnNode field = (FieldInsnNode) step;
      operands.add(Type.getObjectType(field.owner));
      result = Type.getType(field.desc);
      if (field.getOpcode() == Opcodes.PUTFIELD) {
        operands.add(result);
        result = Type.VOID_TYPE;
      }
    }
    List<Type> parameters = new ArrayList<>(operands);
    if (passesThis) {
      parameters.add(Type.getObjectType(owner));
      from.instructions.insertBefore(step, new VarInsnNode(Opcodes.ALOAD, 0));
    }
    String descriptor = Type.getMethodDescriptor(result, parameters.toArray(Type[]::new));
    from.instructions.set(
        step, new MethodInsnNode(Opcodes.INVOKESTATIC, owner, name, descriptor, isInterface));

    MethodNode moved = new MethodNode(HIDDEN, name, descriptor, null, null);
    Bytecode code = new Bytecode(moved);
    for (Type operand : operands) {
      code.load(moved.maxLocals, operand);
      moved.maxLocals += operand.getSize();
    }
    moved.maxLocals += passesThis ? 1 : 0;
    moved.instructions.add(step);
    code.areturn(result);
    return moved;
  }
}
