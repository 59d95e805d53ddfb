package io.causeline.agent.trace;

import io.causeline.recorder.fields.Supertypes;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.MethodNode;

/** Finds the futures that a method pipes just as it has got them from another, or from a lambda. */
final class Pipes extends AnalyzerAdapter {
  /** It stands for a call's future on the stack and in locals, until paths join. */
  private record Source(String owner, String name, String desc) {}

  /** The same for a lambda, with the internal name of what it returns. */
  private record Lambda(String gives) {}

  /** The same for a future of what a lambda returns. */
  private record Result(String type) {}

  private static final Pattern FUTURES = Pattern.compile("(java/util|scala)/concurrent/.*");

  /** The methods of a future that give another with its result. */
  private static final Set<String> KEEPING_THE_RESULT =
      Set.of(
          "recover",
          "recoverWith",
          "fallbackTo",
          "andThen",
          "filter",
          "withFilter",
          "mapTo",
          "exceptionally",
          "whenComplete",
          "orTimeout",
          "completeOnTimeout",
          "toCompletableFuture");

  private final List<Object> piped = new ArrayList<>();

  private Pipes(String owner, MethodNode method) {
    super(Opcodes.ASM9, owner, method.access, method.name, method.desc, null);
  }

  /** Whether one of them is declared to give a class with one of these internal names. */
  static boolean pipesResult(
      String owner, MethodNode method, List<String> types, @Nullable ClassLoader loader) {
    Pipes pipes = new Pipes(owner, method);
    method.accept(pipes);
    return pipes.piped.stream()
        .anyMatch(
            future ->
                future instanceof Source call
                    ? resultsOf(call, loader).anyMatch(types::contains)
                    : future instanceof Result result && types.contains(result.type));
  }

  @Override
  public void visitInvokeDynamicInsn(String name, String makes, Handle linker, Object... with) {
    super.visitInvokeDynamicInsn(name, makes, linker, with);
    if (stack != null && with.length > 1 && with[1] instanceof Handle body) {
      stack.set(stack.size() - 1, new Lambda(Type.getReturnType(body.getDesc()).getInternalName()));
    }
  }

  @Override
  public void visitMethodInsn(
      int opcode, String owner, String callee, String takes, boolean ofInterface) {
    if (stack == null) {
      return;
    }
    int words = (Type.getArgumentsAndReturnSizes(takes) >> 2) - 1;
    int first = stack.size() - words;
    List<Object> arguments = new ArrayList<>(stack.subList(first, stack.size()));
    Object receiver = opcode == Opcodes.INVOKESTATIC ? null : stack.get(first - 1);
    if (words > 0 && Sends.isPipe(owner, callee)) {
      piped.add(arguments.get(0));
    }
    super.visitMethodInsn(opcode, owner, callee, takes, ofInterface);
    if (Sends.returnsFuture(takes)) {
      stack.set(stack.size() - 1, futureOf(new Source(owner, callee, takes), receiver, arguments));
    }
  }

  private static Object futureOf(Source call, @Nullable Object receiver, List<Object> arguments) {
    if (!FUTURES.matcher(call.owner).matches()) {
      return call;
    } else if (receiver instanceof Result && KEEPING_THE_RESULT.contains(call.name)) {
      return receiver;
    }
    for (Object argument : arguments) {
      if (argument instanceof Lambda lambda) {
        return new Result(lambda.gives);
      }
    }
    return call;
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
