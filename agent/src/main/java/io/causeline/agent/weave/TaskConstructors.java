package io.causeline.agent.weave;

import io.causeline.agent.trace.code.Libraries;
import io.causeline.agent.trace.tasks.Givers;
import java.lang.instrument.Instrumentation;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Makes the constructors of tasks tell {@link Givers}, in the code that is on no list. It adds no
 * field, method or branch. A class that it cannot read loads unchanged.
 */
public final class TaskConstructors extends Transformer {
  private TaskConstructors() {}

  /** See {@link SendingCalls#install}. */
  public static void install(Instrumentation instrumentation) {
    instrumentation.addTransformer(new TaskConstructors(), true);
  }

  @Override
  byte @Nullable [] weave(
      @Nullable ClassLoader loader, String name, @Nullable Class<?> redefined, byte[] bytes) {
    if (loader == null || Libraries.isListed(name.replace('/', '.'))) {
      return null;
    }
    try {
      ClassReader reader = new ClassReader(bytes);
      if (Collections.disjoint(TaskCalls.TASKS, List.of(reader.getInterfaces()))) {
        return null;
      }
      ClassWriter writer = new ClassWriter(reader, 0);
      reader.accept(new Constructors(writer, reader.getSuperName()), 0);
      return writer.toByteArray();
    } catch (RuntimeException tooNewOrTooLarge) {
      return null;
    }
  }

  private static final class Constructors extends ClassVisitor {
    private final String parent;

    Constructors(ClassWriter out, String parent) {
      super(Opcodes.ASM9, out);
      this.parent = parent;
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] thrown) {
      MethodVisitor out = super.visitMethod(access, name, descriptor, signature, thrown);
      return name.equals(Hook.CONSTRUCTOR) ? new Constructor(out, parent) : out;
    }
  }

  /**
   * The call goes right after that of the parent's constructor, where the object is first whole.
   */
  private static final class Constructor extends MethodVisitor {
    private final String parent;

    /** False once a later call may be for another object, or variable 0 may hold something else. */
    private boolean isPlain = true;

    Constructor(MethodVisitor out, String parent) {
      super(Opcodes.ASM9, out);
      this.parent = parent;
    }

    @Override
    public void visitTypeInsn(int opcode, String type) {
      isPlain &= opcode != Opcodes.NEW || !type.equals(parent);
      super.visitTypeInsn(opcode, type);
    }

    @Override
    public void visitVarInsn(int opcode, int variable) {
      isPlain &= variable != 0 || opcode == Opcodes.ALOAD;
      super.visitVarInsn(opcode, variable);
    }

    @Override
    public void visitMethodInsn(
        int opcode, String owner, String name, String descriptor, boolean ofInterface) {
      super.visitMethodInsn(opcode, owner, name, descriptor, ofInterface);
      if (isPlain && owner.equals(parent) && name.equals(Hook.CONSTRUCTOR)) {
        isPlain = false;
        super.visitVarInsn(Opcodes.ALOAD, 0);
        String givers = Type.getInternalName(Givers.class);
        super.visitMethodInsn(Opcodes.INVOKESTATIC, givers, "made", "(Ljava/lang/Object;)V", false);
      }
    }

    @Override
    public void visitMaxs(int stack, int locals) {
      super.visitMaxs(stack + 1, locals);
    }
  }
}
