package io.causeline.agent.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A typed actor may make its stash in the very step that fills it, which is too late to hold that
 * step's record back. Its class file shows whether it is likely to, with those of the behaviors
 * that it turns to.
 */
final class Stashers {
  /** The actor's own thread reads them. */
  private static final int CLASSES_MAX = 32;

  private static final ClassFacts<Boolean> MAKES_ONE = ClassFacts.from(Stashers::makesStash);

  private Stashers() {}

  static boolean mayMakeStash(Class<?> behavior) {
    return !Framework.owns(behavior) && MAKES_ONE.get(behavior);
  }

  private static boolean makesStash(Class<?> type) {
    String own = Type.getInternalName(type);
    byte[] file = ClassFiles.of(type);
    try {
      return namesWithStash(file) || turnsToStash(file, type, new HashSet<>(Set.of(own)));
    } catch (RuntimeException unreadable) {
      return false;
    }
  }

  private static boolean turnsToStash(byte[] file, Class<?> user, Set<String> seen) {
    for (MethodInsnNode turn : turnsIn(file)) {
      // Only a behavior that is given the message can stash it in this step.
      boolean takesMessage = turn.desc.replace("Ljava/lang/String;", "").matches(".*;.*\\).*");
      if (seen.size() < CLASSES_MAX && seen.add(turn.owner + (takesMessage ? ";" : ""))) {
        byte[] next = ClassFiles.of(turn.owner, user);
        if (namesWithStash(next) ? takesMessage : turnsToStash(next, user, seen)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The calls that make a behavior which is a result, where a child's would be an argument. */
  private static List<MethodInsnNode> turnsIn(byte[] file) {
    ClassNode type = new ClassNode();
    if (file.length > 0) {
      new ClassReader(file).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    }
    List<MethodInsnNode> turns = new ArrayList<>();
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode step : method.instructions) {
        if (step instanceof MethodInsnNode call
            && call.desc.endsWith("/actor/typed/Behavior;")
            && !call.owner.equals(type.name)
            && HandlersCode.mayBeOwn(call.owner.replace('/', '.'))
            && isResult(call)) {
          turns.add(call);
        }
      }
    }
    return turns;
  }

  private static boolean isResult(MethodInsnNode call) {
    AbstractInsnNode use = Makings.useOf(call);
    return use != null
        && List.of(Opcodes.ARETURN, Opcodes.GOTO, Opcodes.ASTORE).contains(use.getOpcode());
  }

  private static boolean namesWithStash(byte[] file) {
    return new String(file, ISO_8859_1).contains("withStash");
  }
}
