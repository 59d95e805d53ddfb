package io.causeline.agent.trace.sharding;

import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.sharding.Operand.Made;
import io.causeline.agent.trace.sharding.Operand.Pair;
import io.causeline.agent.trace.sharding.Operand.Real;
import io.causeline.agent.trace.sharding.Operand.Some;
import io.causeline.agent.trace.sharding.Operand.Special;
import io.causeline.agent.trace.sharding.Operand.Whole;
import io.causeline.recorder.base.Privileged;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Follows every way that one message can take through a method and its callees. A call that cannot
 * be followed may return anything of its declared type.
 */
final class Walk {
  private static final int DEPTH_MAX = 8;

  /** At each depth. */
  private static final int CALLS_MAX = 64;

  /** For one call, without its callees. */
  private static final int STEPS_MAX = 4_000;

  final Object message;

  /** Whether another message of the same class might have taken other ways. */
  boolean dependsOnContent;

  private final int[] calls = new int[DEPTH_MAX + 1];

  Walk(Object message) {
    this.message = message;
  }

  /** All that the code may return. Null if that cannot be told. */
  @Nullable Set<Operand> resultsOf(@Nullable Code code, List<Operand> arguments, int depth) {
    // A long way to the id must leave room for the shallow calls that make the pair.
    if (code == null || depth > DEPTH_MAX || ++calls[depth] > CALLS_MAX) {
      return null;
    }
    try {
      return new Call(code, depth).follow(arguments);
    } catch (AnalyzerException | Code.Unclear unclear) {
      return null;
    }
  }

  /** The exact class of a value on which a way depends, if that is known. */
  @Nullable Class<?> decideBy(Operand value) {
    dependsOnContent |= value instanceof Real real && real.isContent();
    return value.exactClass();
  }

  private record Way(AbstractInsnNode at, Frame<Operand> frame) {}

  private final class Call {
    private final Code code;
    private final int depth;
    private final Operations operations;
    private final ArrayDeque<Way> ways = new ArrayDeque<>();
    private final Set<List<Object>> taken = new HashSet<>();
    private final Set<Operand> results = new HashSet<>();

    Call(Code code, int depth) {
      this.code = code;
      this.depth = depth;
      operations = new Operations(code, Walk.this);
    }

    Set<Operand> follow(List<Operand> arguments) throws AnalyzerException {
      Frame<Operand> start = new Frame<>(code.method().maxLocals, code.method().maxStack);
      int slot = 0;
      for (Operand argument : arguments) {
        start.setLocal(slot, argument);
        slot += argument.getSize();
      }
      ways.push(new Way(code.method().instructions.getFirst(), start));
      for (int left = STEPS_MAX; !ways.isEmpty(); left--) {
        if (left == 0) {
          throw new Code.Unclear();
        }
        Way way = ways.pop();
        take(way.at, way.frame);
      }
      return results;
    }

    private void take(AbstractInsnNode step, Frame<Operand> frame) throws AnalyzerException {
      int opcode = step.getOpcode();
      if (opcode == Opcodes.ARETURN || opcode == Opcodes.IRETURN) {
        results.add(frame.pop());
      } else if (step instanceof MethodInsnNode call) {
        call(call, frame);
      } else if (step instanceof JumpInsnNode jump) {
        jump(jump, frame);
      } else if (step instanceof TableSwitchInsnNode table) {
        frame.pop();
        table.labels.forEach(label -> fork(label, frame));
        fork(table.dflt, frame);
      } else if (step instanceof LookupSwitchInsnNode table) {
        frame.pop();
        table.labels.forEach(label -> fork(label, frame));
        fork(table.dflt, frame);
      } else if (opcode < 0) {
        enterHandlers(step, frame);
        ways.push(new Way(step.getNext(), frame));
      } else if (opcode != Opcodes.ATHROW) {
        frame.execute(step, operations);
        ways.push(new Way(step.getNext(), frame));
      }
    }

    /** A handler gets the variables as they are at either end of its block. */
    private void enterHandlers(AbstractInsnNode label, Frame<Operand> frame) {
      for (TryCatchBlockNode block : code.method().tryCatchBlocks) {
        if (block.start == label || block.end == label) {
          Frame<Operand> failed = new Frame<>(frame);
          failed.clearStack();
          failed.push(new Some(Throwable.class));
          fork(block.handler, failed);
        }
      }
    }

    /** Goes on there with a copy of the frame, unless an equal one has been there. */
    private void fork(AbstractInsnNode at, Frame<Operand> frame) {
      List<Object> state = new ArrayList<>(top(frame, frame.getStackSize()));
      for (int slot = 0; slot < frame.getLocals(); slot++) {
        state.add(frame.getLocal(slot));
      }
      state.add(at);
      if (taken.add(state)) {
        ways.push(new Way(at, new Frame<>(frame)));
      }
    }

    private void jump(JumpInsnNode jump, Frame<Operand> frame) throws AnalyzerException {
      int opcode = jump.getOpcode();
      Operand last = frame.getStackSize() == 0 ? Special.NULL : top(frame, 1).get(0);
      Boolean jumps =
          switch (opcode) {
            case Opcodes.GOTO -> true;
            case Opcodes.IFEQ, Opcodes.IFNE ->
                last instanceof Whole it ? (it.value() == 0) == (opcode == Opcodes.IFEQ) : null;
            case Opcodes.IFNULL, Opcodes.IFNONNULL ->
                decideBy(last) == null ? null : opcode == Opcodes.IFNONNULL;
            case Opcodes.IF_ACMPEQ, Opcodes.IF_ACMPNE ->
                differInClass(top(frame, 2)) ? opcode == Opcodes.IF_ACMPNE : null;
            default -> null;
          };
      frame.execute(jump, operations);
      if (jumps == null || jumps) {
        fork(jump.label, frame);
      }
      if (jumps == null || !jumps) {
        ways.push(new Way(jump.getNext(), frame));
      }
    }

    private void call(MethodInsnNode call, Frame<Operand> frame) throws AnalyzerException {
      boolean isStatic = call.getOpcode() == Opcodes.INVOKESTATIC;
      List<Operand> arguments = top(frame, Type.getArgumentCount(call.desc) + (isStatic ? 0 : 1));
      if (!isStatic && arguments.get(0) instanceof Special) {
        return;
      }
      frame.execute(call, operations);
      int last = frame.getStackSize() - 1;
      Set<Operand> returned =
          makesPair(call) && last >= 0 && frame.getStack(last) instanceof Made
              ? Set.of(new Pair(arguments.get(2)))
              : returnedBy(call, arguments);
      if (returned == null) {
        ways.push(new Way(call.getNext(), frame));
        return;
      }
      for (Operand result : returned) {
        frame.setStack(last, result);
        fork(call.getNext(), frame);
      }
    }

    private @Nullable Set<Operand> returnedBy(MethodInsnNode call, List<Operand> arguments) {
      Type type = Type.getReturnType(call.desc);
      // Texts and numbers are mostly ids, and their type is all that matters.
      if ((type.getSort() != Type.OBJECT && type.getSort() != Type.BOOLEAN)
          || type.equals(Type.getType(String.class))) {
        return null;
      }
      Class<?> receiver = receiverOf(call, arguments);
      if (receiver != null && receiver.isHidden() && arguments.get(0) instanceof Real lambda) {
        return Privileged.get(() -> returnedByLambda(lambda, call, arguments));
      }
      Code callee = receiver == null ? null : Code.of(receiver, call.name, call.desc);
      if (receiver != null && isPlainEquals(call, receiver) && differInClass(arguments)) {
        return Set.of(new Whole(0));
      }
      return resultsOf(callee, arguments, depth + 1);
    }

    /** It has no class file. Scala's name a static method, which takes their captures first. */
    private @Nullable Set<Operand> returnedByLambda(
        Real function, MethodInsnNode call, List<Operand> arguments) {
      SerializedLambda lambda;
      try {
        lambda = Reflect.describe(function.value());
      } catch (ReflectiveOperationException | RuntimeException notSerializable) {
        return null;
      }
      Type body = Type.getMethodType(lambda.getImplMethodSignature());
      if (!call.name.equals(lambda.getFunctionalInterfaceMethodName())
          || lambda.getImplMethodKind() != MethodHandleInfo.REF_invokeStatic
          || Stream.concat(Stream.of(body.getReturnType()), Stream.of(body.getArgumentTypes()))
              .anyMatch(type -> type.getSort() < Type.ARRAY)) {
        return null;
      }
      List<Operand> all = new ArrayList<>();
      for (int at = 0; at < lambda.getCapturedArgCount(); at++) {
        Object captured = lambda.getCapturedArg(at);
        all.add(captured == null ? Special.NULL : new Real(captured, function.isContent()));
      }
      all.addAll(arguments.subList(1, arguments.size()));
      dependsOnContent |= function.isContent();
      Class<?> owner =
          Code.classOf(Type.getObjectType(lambda.getImplClass()), function.exactClass());
      return resultsOf(
          Code.of(owner, lambda.getImplMethodName(), lambda.getImplMethodSignature()),
          all,
          depth + 1);
    }

    private @Nullable Class<?> receiverOf(MethodInsnNode call, List<Operand> arguments) {
      if (call.getOpcode() == Opcodes.INVOKESTATIC || call.getOpcode() == Opcodes.INVOKESPECIAL) {
        return code.classOf(Type.getObjectType(call.owner));
      }
      return arguments.get(0) instanceof Some some && Modifier.isFinal(some.type().getModifiers())
          ? some.type()
          : decideBy(arguments.get(0));
    }
  }

  private boolean differInClass(List<Operand> two) {
    return excludes(two.get(0), two.get(1)) || excludes(two.get(1), two.get(0));
  }

  private boolean excludes(Operand one, Operand other) {
    Class<?> exact = decideBy(one);
    Class<?> type = other instanceof Some some ? some.type() : decideBy(other);
    return exact != null && type != null && !type.isAssignableFrom(exact);
  }

  /** Whether it is an {@code equals} that no object of another class passes. */
  private static boolean isPlainEquals(MethodInsnNode call, Class<?> receiver) {
    if (!(call.name + call.desc).equals("equals(Ljava/lang/Object;)Z")) {
      return false;
    }
    try {
      Class<?> declarer = receiver.getMethod("equals", Object.class).getDeclaringClass();
      return declarer == Object.class || declarer == String.class || declarer == Enum.class;
    } catch (NoSuchMethodException | LinkageError unreadable) {
      return false;
    }
  }

  private static boolean makesPair(MethodInsnNode call) {
    return call.owner.equals("scala/Tuple2") && call.name.equals("<init>");
  }

  private static List<Operand> top(Frame<Operand> frame, int count) {
    List<Operand> values = new ArrayList<>();
    for (int at = frame.getStackSize() - count; at < frame.getStackSize(); at++) {
      values.add(frame.getStack(at));
    }
    return values;
  }
}
