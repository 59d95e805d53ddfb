package io.causeline.agent.trace;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** What the instruction that makes a lambda or an anonymous object shows of it. */
final class Makings {
  /** The framework's methods that keep a function for a later message. */
  private static final Pattern KEEPS =
      Pattern.compile("receive.*|become|match.*|on(Any)?(Message|Signal|Command|Event).*");

  private final HandlersCode code;
  private final Map<InvokeDynamicInsnNode, MethodNode> callers = new HashMap<>();

  Makings(HandlersCode code) {
    this.code = code;
  }

  /** The methods that whoever is given the function may call. Empty if the step makes none. */
  List<MethodNode> bodiesOf(AbstractInsnNode step) {
    if (step instanceof MethodInsnNode call && call.name.equals("<init>")) {
      return code.bodiesOfFunction(call.owner);
    }
    return step instanceof InvokeDynamicInsnNode lambda && bodyOf(lambda) instanceof Handle body
        ? List.of(callers.computeIfAbsent(lambda, unused -> callerOf(body)))
        : List.of();
  }

  static @Nullable Object bodyOf(InvokeDynamicInsnNode lambda) {
    return lambda.bsmArgs.length > 1 ? lambda.bsmArgs[1] : null;
  }

  /** It stands alone, so that a method reference is judged as the call that it is. */
  private static MethodNode callerOf(Handle body) {
    MethodNode caller = new MethodNode(0, "", "()V", null, null);
    boolean virtual =
        body.getTag() == Opcodes.H_INVOKEVIRTUAL || body.getTag() == Opcodes.H_INVOKEINTERFACE;
    int opcode = virtual ? Opcodes.INVOKEVIRTUAL : Opcodes.INVOKESTATIC;
    caller.visitMethodInsn(opcode, body.getOwner(), body.getName(), body.getDesc(), false);
    return caller;
  }

  static @Nullable AbstractInsnNode useOf(AbstractInsnNode making) {
    AbstractInsnNode use = making.getNext();
    while (use != null && (use.getOpcode() < 0 || use.getOpcode() == Opcodes.CHECKCAST)) {
      use = use.getNext();
    }
    return use;
  }

  /** Whether the function that this step has made is for later messages only. */
  boolean isKept(AbstractInsnNode making) {
    AbstractInsnNode use = useOf(making);
    // A classic actor's behaviors are partial functions that its methods return.
    return use instanceof MethodInsnNode call
        ? code.isFrameworks(call, KEEPS)
        : use != null && use.getOpcode() == Opcodes.ARETURN && making instanceof MethodInsnNode;
  }

  /** Whether other code may have it, as against the framework or a collection that was given it. */
  boolean isStored(AbstractInsnNode making) {
    return !(useOf(making) instanceof MethodInsnNode call)
        || (HandlersCode.mayBeOwn(call.owner.replace('/', '.')) && !isKept(making));
  }

  /** Whether it becomes an element, as in a table of handlers, or a part of another function. */
  static boolean isShelved(AbstractInsnNode making) {
    return useOf(making) instanceof MethodInsnNode call
        && Framework.isPlatform(call.owner.replace('/', '.'))
        && (call.desc.contains("Ljava/lang/Object;)") || call.name.matches("andThen|compose"));
  }
}
