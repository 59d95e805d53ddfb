package io.causeline.agent.trace;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * What some classes give to libraries as a plain {@code Object}. A library can call any of its
 * methods by reflection, then or later.
 */
final class Loans {
  /** These only print or check what they are given. */
  private static final List<String> ONLOOKERS =
      List.of(
          "org/slf4j/",
          "org/apache/logging/",
          "org/apache/log4j/",
          "org/apache/commons/logging/",
          "org/apache/commons/lang3/Validate",
          "org/springframework/util/Assert",
          "com/google/common/base/",
          "kotlin/jvm/internal/");

  private static final Type OBJECT = Type.getType(Object.class);

  private final HandlersCode code;
  private final Map<String, List<Class<?>>> byPackage = new HashMap<>();

  Loans(HandlersCode code, List<Class<?>> lenders) {
    this.code = code;
    for (Class<?> lender : lenders) {
      code.methodsOf(lender).filter(this::mayLend).forEach(method -> read(lender, method));
    }
  }

  /** The classes of what has been given to this class, or to another in its package. */
  List<Class<?>> to(String library) {
    return byPackage.getOrDefault(packageOf(library), List.of());
  }

  private boolean mayLend(MethodNode method) {
    for (var step : method.instructions) {
      if (step instanceof MethodInsnNode call && borrows(call.owner, call.desc)) {
        return true;
      }
    }
    return false;
  }

  private boolean borrows(String owner, String takes) {
    return List.of(Type.getArgumentTypes(takes)).contains(OBJECT)
        && !Framework.startsWithAny(owner, ONLOOKERS)
        && code.isUnread(owner);
  }

  private void read(Class<?> lender, MethodNode method) {
    String name = Type.getInternalName(lender);
    method.accept(
        new AnalyzerAdapter(Opcodes.ASM9, name, method.access, method.name, method.desc, null) {
          @Override
          public void visitMethodInsn(
              int opcode, String owner, String callee, String takes, boolean ofInterface) {
            if (stack != null && borrows(owner, takes)) {
              int at = stack.size() - (Type.getArgumentsAndReturnSizes(takes) >> 2) + 1;
              for (Type parameter : Type.getArgumentTypes(takes)) {
                if (parameter.equals(OBJECT) && stack.get(at) instanceof String given) {
                  note(owner, given);
                }
                at += parameter.getSize();
              }
            }
            super.visitMethodInsn(opcode, owner, callee, takes, ofInterface);
          }
        });
  }

  private void note(String library, String given) {
    Class<?> type = code.load(given);
    if (type != null) {
      byPackage.computeIfAbsent(packageOf(library), unused -> new ArrayList<>()).add(type);
    }
  }

  private static String packageOf(String className) {
    String name = className.replace('/', '.');
    return name.substring(0, name.lastIndexOf('.') + 1);
  }
}
