package io.causeline.agent.weave;

import io.causeline.agent.trace.actors.RunningTests;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Makes test frameworks tell {@link RunningTests} of each test. It is installed only under {@code
 * gate}. Unlike a {@link Hook}, a method that is not found costs only the tests' names.
 */
public final class TestRunners extends Transformer {
  private static final String TASK = "org/junit/platform/engine/support/hierarchical/NodeTestTask";
  private static final String DESCRIPTOR = "Lorg/junit/platform/engine/TestDescriptor;";
  private static final String OF_OBJECT = "(Ljava/lang/Object;)V";

  /**
   * A method that runs a test.
   *
   * @param method the start of its name and descriptor
   * @param begin the code that goes before its own
   * @param isWhole whether the test is over when it returns
   */
  private record Runner(String method, Consumer<MethodVisitor> begin, boolean isWhole) {
    Runner(String method, Consumer<MethodVisitor> begin) {
      this(method, begin, true);
    }

    static Runner inNewThread(String method) {
      return new Runner(method, code -> call(code, "goOnInNewThread", "()V"), false);
    }
  }

  private static final Runner SCALA_TEST =
      new Runner(
          "runTestImpl(Lorg/scalatest/Suite;Ljava/lang/String;",
          code -> {
            code.visitVarInsn(Opcodes.ALOAD, 1);
            code.visitVarInsn(Opcodes.ALOAD, 2);
            call(code, "beginInScalaTest", "(Ljava/lang/Object;Ljava/lang/String;)V");
          });

  private static final Map<String, Runner> BY_CLASS =
      Map.of(
          TASK,
          new Runner(
              "execute()V",
              code -> {
                code.visitVarInsn(Opcodes.ALOAD, 0);
                code.visitFieldInsn(Opcodes.GETFIELD, TASK, "testDescriptor", DESCRIPTOR);
                call(code, "beginOnPlatform", OF_OBJECT);
              }),
          "org/junit/runners/ParentRunner",
          new Runner(
              "runLeaf(Lorg/junit/runners/model/Statement;Lorg/junit/runner/Description;",
              code -> {
                code.visitVarInsn(Opcodes.ALOAD, 2);
                call(code, "beginInJUnit4", OF_OBJECT);
              }),
          "org/junit/internal/runners/statements/FailOnTimeout$CallableStatement",
          Runner.inNewThread("call()Ljava/lang/Throwable;"),
          "org/junit/jupiter/api/AssertTimeoutPreemptively",
          Runner.inNewThread("lambda$submitTask$"),
          "org/junit/jupiter/api/timeout/PreemptiveTimeoutUtils",
          Runner.inNewThread("lambda$submitTask$"),
          "org/scalatest/SuperEngine",
          SCALA_TEST,
          "org/scalatest/AsyncSuperEngine",
          SCALA_TEST);

  @Override
  byte @Nullable [] weave(
      @Nullable ClassLoader loader, String name, @Nullable Class<?> redefined, byte[] bytes) {
    Runner runner = BY_CLASS.get(name);
    if (runner == null) {
      return null;
    }
    ClassReader reader = new ClassReader(bytes);
    ClassWriter writer = new ClassWriter(reader, 0);
    reader.accept(new Surrounder(writer, runner, !TASK.equals(name)), 0);
    return writer.toByteArray();
  }

  private static void call(MethodVisitor code, String method, String descriptor) {
    String owner = Type.getInternalName(RunningTests.class);
    code.visitMethodInsn(Opcodes.INVOKESTATIC, owner, method, descriptor, false);
  }

  /** These methods catch what their tests throw, so each test ends in a return. */
  private static final class Surrounder extends ClassVisitor {
    private final Runner runner;
    private boolean hasWhatItReads;

    Surrounder(ClassWriter out, Runner runner, boolean readsNoField) {
      super(Opcodes.ASM9, out);
      this.runner = runner;
      hasWhatItReads = readsNoField;
    }

    @Override
    public FieldVisitor visitField(
        int access, String name, String descriptor, String signature, Object value) {
      hasWhatItReads |= name.equals("testDescriptor") && descriptor.equals(DESCRIPTOR);
      return super.visitField(access, name, descriptor, signature, value);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] thrown) {
      MethodVisitor out = super.visitMethod(access, name, descriptor, signature, thrown);
      if (!hasWhatItReads
          || (runner.isWhole && (access & Opcodes.ACC_STATIC) != 0)
          || !(name + descriptor).startsWith(runner.method)) {
        return out;
      }
      return new MethodVisitor(api, out) {
        @Override
        public void visitCode() {
          super.visitCode();
          runner.begin.accept(out);
        }

        @Override
        public void visitInsn(int opcode) {
          if (runner.isWhole && (opcode == Opcodes.RETURN || opcode == Opcodes.ARETURN)) {
            call(out, "end", "()V");
          }
          super.visitInsn(opcode);
        }

        @Override
        public void visitMaxs(int stack, int locals) {
          super.visitMaxs(Math.max(stack, 2), locals);
        }
      };
    }
  }
}
