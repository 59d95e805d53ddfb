package io.causeline.rules.classes;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** What the methods of one class call, in order, and the texts that they hold. */
record Code(List<Body> bodies) {
  static final int CLASS_VERSION = Opcodes.V25;

  record Call(String owner, String name, String descriptor) {}

  /**
   * @param generated whether it is a lambda's body or a bridge
   * @param makesFunction whether it makes a lambda or an anonymous class
   */
  record Body(
      Call self, boolean generated, boolean makesFunction, List<Call> calls, List<String> texts) {}

  static Code of(ClassNode type) {
    return new Code(type.methods.stream().map(method -> body(type, method)).toList());
  }

  Stream<Call> calls() {
    return bodies.stream().flatMap(body -> body.calls().stream());
  }

  Stream<String> texts() {
    return bodies.stream().flatMap(body -> body.texts().stream());
  }

  private static Body body(ClassNode type, MethodNode method) {
    List<Call> calls = new ArrayList<>();
    List<String> texts = new ArrayList<>();
    boolean makesFunction = false;
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call) {
        calls.add(new Call(call.owner.replace('/', '.'), call.name, call.desc));
        makesFunction |= call.name.equals("<init>") && call.owner.startsWith(type.name + "$");
      } else if (instruction instanceof LdcInsnNode load && load.cst instanceof String text) {
        texts.add(text);
      } else if (instruction instanceof InvokeDynamicInsnNode dynamic) {
        makesFunction |= dynamic.bsm.getOwner().endsWith("LambdaMetafactory");
      }
    }
    Call self = new Call(type.name.replace('/', '.'), method.name, method.desc);
    boolean generated = (method.access & Opcodes.ACC_SYNTHETIC) != 0;
    return new Body(self, generated, makesFunction, calls, texts);
  }
}
