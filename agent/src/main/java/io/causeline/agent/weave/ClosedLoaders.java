package io.causeline.agent.weave;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Lets woven code reach the agent from a loader that takes only the JDK's packages from its parent.
 * It rewrites the method by which the JVM asks a loader for a class.
 */
public final class ClosedLoaders extends MethodVisitor {
  static final String OWNER = "java/lang/ClassLoader";
  static final String METHOD = "loadClass(Ljava/lang/String;)Ljava/lang/Class;";

  private static final String NOT_FOUND = "java/lang/ClassNotFoundException";

  private final Label start = new Label();
  private final Label handler = new Label();

  ClosedLoaders(MethodVisitor out) {
    super(Opcodes.ASM9, out);
  }

  /**
   * Only woven code calls this. For any other class than the agent's, it throws as the loader did.
   */
  public static Class<?> findAgents(ClassNotFoundException notFound, @Nullable String name)
      throws ClassNotFoundException {
    if (name != null
        && (name.startsWith("io.causeline.agent.") || name.startsWith("io.causeline.recorder."))) {
      return Class.forName(name, false, null);
    }
    throw notFound;
  }

  @Override
  public void visitCode() {
    super.visitCode();
    visitTryCatchBlock(start, handler, handler, NOT_FOUND);
    visitLabel(start);
  }

  @Override
  public void visitMaxs(int stack, int locals) {
    visitLabel(handler);
    visitFrame(
        Opcodes.F_NEW, 2, new Object[] {OWNER, "java/lang/String"}, 1, new Object[] {NOT_FOUND});
    visitVarInsn(Opcodes.ALOAD, 1);
    String descriptor = "(L" + NOT_FOUND + ";Ljava/lang/String;)Ljava/lang/Class;";
    visitMethodInsn(
        Opcodes.INVOKESTATIC,
        Type.getInternalName(ClosedLoaders.class),
        "findAgents",
        descriptor,
        false);
    visitInsn(Opcodes.ARETURN);
    super.visitMaxs(stack, locals);
  }
}
