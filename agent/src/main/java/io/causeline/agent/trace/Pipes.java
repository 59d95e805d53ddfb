package io.causeline.agent.trace;

import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the futures that a method pipes just as it has got them from another. */
final class Pipes {
  private Pipes() {}

  /** Whether one of them is declared to give a class with one of these internal names. */
  static boolean pipesResult(MethodNode method, List<String> types, @Nullable ClassLoader loader) {
    Predicate<MethodInsnNode> gives = call -> resultsOf(call, loader).anyMatch(types::contains);
    Map<Integer, @Nullable MethodInsnNode> locals = new HashMap<>();
    // The call that has made the future in hand.
    MethodInsnNode source = null;
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof MethodInsnNode call && Sends.isPipe(call.owner, call.name)) {
        if (source != null && gives.test(source)) {
          return true;
        }
        source = null;
      } else if (step instanceof MethodInsnNode call && Sends.returnsFuture(call.desc)) {
        source = call;
      } else if (step instanceof VarInsnNode local && local.getOpcode() == Opcodes.ASTORE) {
        locals.put(local.var, source);
        source = null;
      } else if (step instanceof VarInsnNode local && source == null) {
        source = locals.get(local.var);
      } else if (mayLeaveTheHand(step)) {
        source = null;
      }
    }
    return false;
  }

  private static boolean mayLeaveTheHand(AbstractInsnNode step) {
    return switch (step.getOpcode()) {
      case Opcodes.POP, Opcodes.PUTFIELD, Opcodes.PUTSTATIC, Opcodes.ARETURN, Opcodes.GOTO -> true;
      default ->
          (step instanceof FieldInsnNode field && Sends.returnsFuture(")" + field.desc))
              || (step instanceof MethodInsnNode call && call.desc.matches(".*(Future|Stage);.*"));
    };
  }

  private static Stream<String> resultsOf(MethodInsnNode call, @Nullable ClassLoader loader) {
    try {
      Class<?> owner = Class.forName(call.owner.replace('/', '.'), false, loader);
      return HandlersCode.ancestors(owner)
          .flatMap(type -> Stream.of(type.getDeclaredMethods()))
          .filter(it -> it.getName().equals(call.name))
          .filter(it -> Type.getMethodDescriptor(it).equals(call.desc))
          .map(Method::getGenericReturnType)
          .flatMap(
              future ->
                  future instanceof ParameterizedType of
                          && of.getActualTypeArguments()[0] instanceof Class<?> result
                      ? Stream.of(Type.getInternalName(result))
                      : null)
          .toList()
          .stream();
    } catch (ClassNotFoundException | LinkageError | TypeNotPresentException notInThisLoader) {
      return Stream.of();
    }
  }
}
