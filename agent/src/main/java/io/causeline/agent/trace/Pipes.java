package io.causeline.agent.trace;

import io.causeline.recorder.fields.Supertypes;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.MethodNode;

/** Finds the futures that a method pipes just as it has got them from another. */
final class Pipes extends AnalyzerAdapter {
  /** It stands for a call's future on the stack and in locals, until paths join. */
  private record Source(String owner, String name, String desc) {}

  private final List<Source> piped = new ArrayList<>();

  private Pipes(String owner, MethodNode method) {
    super(Opcodes.ASM9, owner, method.access, method.name, method.desc, null);
  }

  /** Whether one of them is declared to give a class with one of these internal names. */
  static boolean pipesResult(
      String owner, MethodNode method, List<String> types, @Nullable ClassLoader loader) {
    Pipes pipes = new Pipes(owner, method);
    method.accept(pipes);
    return pipes.piped.stream().flatMap(call -> resultsOf(call, loader)).anyMatch(types::contains);
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String callee, String takes, boolean ofInterface) {
    int words = (Type.getArgumentsAndReturnSizes(takes) >> 2) - 1;
    if (stack != null
        && words > 0
        && Sends.isPipe(owner, callee)
        && stack.get(stack.size() - words) instanceof Source source) {
      piped.add(source);
    }
    super.visitMethodInsn(opcode, owner, callee, takes, ofInterface);
    if (stack != null && Sends.returnsFuture(takes)) {
      stack.set(stack.size() - 1, new Source(owner, callee, takes));
    }
  }

  private static Stream<String> resultsOf(Source call, @Nullable ClassLoader loader) {
    try {
      Class<?> owner = Class.forName(call.owner.replace('/', '.'), false, loader);
      return Supertypes.of(owner).stream()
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
