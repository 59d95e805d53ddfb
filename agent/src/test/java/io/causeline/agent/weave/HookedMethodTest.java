package io.causeline.agent.weave;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.causeline.agent.weave.Advice.Argument;
import io.causeline.agent.weave.Advice.Enter;
import io.causeline.agent.weave.Advice.FieldValue;
import io.causeline.agent.weave.Advice.OnMethodEnter;
import io.causeline.agent.weave.Advice.OnMethodExit;
import io.causeline.agent.weave.Advice.Return;
import io.causeline.agent.weave.Advice.Thrown;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Each woven class is loaded, so the JVM's verifier checks its frames. */
public class HookedMethodTest {
  private static final List<String> SEEN = new ArrayList<>();

  /** What the hooks below are woven into. */
  public static final class Subject implements LongUnaryOperator, UnaryOperator<Object> {
    @SuppressWarnings("UnusedVariable") // A hook reads it.
    private final double made = 1.5;

    /** It begins with a loop, changes its argument, and leaves in three ways. */
    @Override
    public long applyAsLong(long count) {
      while (count > 10) {
        count -= 10;
      }
      if (count == 3) {
        throw new IllegalStateException("three");
      }
      synchronized (this) {
        if (count == 0) {
          return -1;
        }
      }
      return count;
    }

    @Override
    public Object apply(Object given) {
      return List.of(given);
    }

    public int lengthOf(Object text) {
      return ((String) text).length();
    }
  }

  /** Sees everything. */
  @Hook(in = "", method = "applyAsLong")
  public static final class Watch {
    @OnMethodEnter
    public static long enter(@Argument(0) long count) {
      return 2 * count;
    }

    @OnMethodExit(onThrow = true)
    public static void exit(
        @Argument(0) Object count,
        @Enter long doubled,
        @Return long result,
        @Thrown @Nullable Throwable thrown) {
      SEEN.add(count + " " + doubled + " " + result + " " + (thrown != null));
    }
  }

  /** Fails on the way in and on the way out. */
  @Hook(
      in = "",
      method = {"applyAsLong", Hook.CONSTRUCTOR})
  @SuppressWarnings("DoNotCallSuggester")
  public static final class Fail {
    @OnMethodEnter
    public static String enter() {
      throw new LinkageError();
    }

    @OnMethodExit
    public static void exit(@Enter @Nullable String entered, @FieldValue("made") double made) {
      SEEN.add(entered + " " + made);
      throw new LinkageError();
    }
  }

  /** Replaces the argument "a", and the result of "b". */
  @Hook(in = "", method = "apply")
  public static final class Replace {
    @OnMethodEnter(replacesArgument = 0)
    public static @Nullable Object enter(@Argument(0) String given) {
      return given.equals("a") ? "A" : null;
    }

    @OnMethodExit(replacesResult = true)
    public static @Nullable Object exit(@Argument(0) Object given) {
      return given.equals("b") ? "B" : null;
    }
  }

  /** Would hand the method something that it cannot take. */
  @Hook(in = "", method = "lengthOf")
  public static final class ReplaceWhatIsCast {
    @OnMethodEnter(replacesArgument = 0)
    public static Object enter() {
      return 7;
    }
  }

  /** Sees one call inside a method. */
  @Hook(in = "", method = "app*", at = "List.of")
  public static final class WatchCall {
    @OnMethodExit
    public static void exit(
        @Argument(0) Object given, @Return Object list, @FieldValue("made") double made) {
      SEEN.add(given + " " + list + " " + made);
    }
  }

  @BeforeEach
  void forget() {
    SEEN.clear();
  }

  @Test
  void anExitSeesTheFirstArgumentsHoweverTheMethodLeaves() throws Exception {
    LongUnaryOperator subject = (LongUnaryOperator) woven(classFile(), Watch.class);
    assertThat(List.of(subject.applyAsLong(25), subject.applyAsLong(0))).containsExactly(5L, -1L);
    assertThatIllegalStateException().isThrownBy(() -> subject.applyAsLong(13));
    assertThat(SEEN).containsExactly("25 50 5 false", "0 0 -1 false", "13 26 0 true");
  }

  @Test
  void hooksThatThrowChangeNothingAndTheFirstHookIsOutermost() throws Exception {
    var subject = (LongUnaryOperator) woven(classFile(), Watch.class, Fail.class);
    assertThat(subject.applyAsLong(4)).isEqualTo(4);
    assertThat(SEEN).containsExactly("null 1.5", "null 1.5", "4 8 4 false");
  }

  @Test
  void nullOrAFailedCastReplacesNothing() throws Exception {
    @SuppressWarnings("unchecked")
    var subject = (UnaryOperator<Object>) woven(classFile(), Replace.class);
    assertThat(List.<Object>of("a", "b", "c", 7))
        .map(subject)
        .containsExactly(List.of("A"), "B", List.of("c"), List.of(7));
  }

  @Test
  void anArgumentThatTheMethodCastsIsNotReplaced() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> woven(classFile(), ReplaceWhatIsCast.class))
        .withMessage("lengthOf casts an argument to java/lang/String");
  }

  @Test
  void aHookOnOneCallSeesItsOperandsAndItsCallersFields() throws Exception {
    @SuppressWarnings("unchecked")
    var subject = (UnaryOperator<Object>) woven(classFile(), WatchCall.class);
    assertThat(subject.apply("a")).isEqualTo(List.of("a"));
    assertThat(SEEN).containsExactly("a [a] 1.5");
  }

  @Test
  void aReturnMayLeaveOtherValuesOnTheStackAsScalasDo() throws Exception {
    ClassWriter cluttered = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    new ClassReader(classFile()).accept(new Cluttering(cluttered), 0);
    var subject = (LongUnaryOperator) woven(cluttered.toByteArray(), Watch.class);
    assertThat(subject.applyAsLong(4)).isEqualTo(4);
    assertThat(SEEN).containsExactly("4 8 4 false");
  }

  /** Leaves a long and a reference under each long that is returned. */
  private static final class Cluttering extends ClassVisitor {
    Cluttering(ClassVisitor out) {
      super(Opcodes.ASM9, out);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] exceptions) {
      return new MethodVisitor(api, super.visitMethod(access, name, descriptor, null, null)) {
        @Override
        public void visitInsn(int opcode) {
          if (opcode == Opcodes.LRETURN) {
            for (int more : new int[] {Opcodes.DUP2, Opcodes.ACONST_NULL, Opcodes.DUP_X2}) {
              super.visitInsn(more);
            }
            super.visitInsn(Opcodes.POP);
          }
          super.visitInsn(opcode);
        }
      };
    }
  }

  private static byte[] classFile() throws IOException {
    try (InputStream in = Subject.class.getResourceAsStream("HookedMethodTest$Subject.class")) {
      return Objects.requireNonNull(in).readAllBytes();
    }
  }

  private static Object woven(byte[] classFile, Class<?>... hooks) throws Exception {
    List<Site> sites = List.of(hooks).stream().map(hook -> new Site(0, hook)).toList();
    byte[] bytes = new ClassWeaver(classFile, List.of(), sites).weave();
    var loader =
        new ClassLoader(Subject.class.getClassLoader()) {
          Class<?> define() {
            return defineClass(null, bytes, 0, bytes.length);
          }
        };
    return loader.define().getConstructor().newInstance();
  }
}
