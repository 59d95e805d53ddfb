package io.causeline.agent.weave;

import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Adds code around some calls in a class. That code may have no branch and no variable. */
final class CallMarks {
  // The tags of two kinds of constant.
  private static final int METHOD = 10;
  private static final int INTERFACE_METHOD = 11;

  private CallMarks() {}

  /**
   * Null if the class has no such call, or cannot be read.
   *
   * @param methods each a name with its descriptor
   */
  static byte @Nullable [] weave(
      byte[] bytes,
      Predicate<String> isOwner,
      Set<String> methods,
      BiConsumer<MethodNode, MethodInsnNode> mark) {
    try {
      ClassReader reader = new ClassReader(bytes);
      if (!namesAny(reader, isOwner, methods)) {
        return null;
      }
      return change(
          reader,
          method -> {
            for (AbstractInsnNode step : method.instructions.toArray()) {
              if (step instanceof MethodInsnNode call
                  && isOwner.test(call.owner)
                  && methods.contains(call.name + call.desc)) {
                mark.accept(method, call);
              }
            }
          });
    } catch (RuntimeException tooNewOrTooLarge) {
      return null;
    }
  }

  /** The class with each of its methods changed. */
  static byte[] change(ClassReader reader, Consumer<MethodNode> change) {
    ClassNode type = new ClassNode();
    reader.accept(type, ClassReader.EXPAND_FRAMES);
    type.methods.forEach(change);
    ClassWriter writer = new ClassWriter(reader, 0);
    type.accept(writer);
    return writer.toByteArray();
  }

  /** It reads only the constants. */
  private static boolean namesAny(
      ClassReader reader, Predicate<String> isOwner, Set<String> methods) {
    char[] room = new char[reader.getMaxStringLength()];
    for (int item = 1; item < reader.getItemCount(); item++) {
      int at = reader.getItem(item);
      int tag = at > 0 ? reader.readByte(at - 1) : 0;
      if ((tag == METHOD || tag == INTERFACE_METHOD) && isOwner.test(reader.readClass(at, room))) {
        int member = reader.getItem(reader.readUnsignedShort(at + 2));
        String method = reader.readUTF8(member, room) + reader.readUTF8(member + 2, room);
        if (methods.contains(method)) {
          return true;
        }
      }
    }
    return false;
  }
}
