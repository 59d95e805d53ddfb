package io.causeline.agent.weave;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.causeline.agent.trace.code.Libraries;
import io.causeline.agent.trace.core.CallSites;
import io.causeline.recorder.base.Sites;
import java.lang.instrument.Instrumentation;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Makes each of the application's calls that send or persist tell {@link CallSites} its line. It
 * adds no field, method or branch. A class that it cannot read loads unchanged, and has no lines.
 */
public final class SendingCalls extends Transformer {
  private static final Pattern NOW =
      Pattern.compile(
          "(tell|\\$bang|\\$qmark|ask\\w*)(\\$extension\\d*)?|forward|publish|route|send|reply");

  private static final Pattern LATER =
      Pattern.compile(
          "pipeTo\\w*|start\\w*Timer\\w*|persist\\w*|thenReply|reply|watchWith|setReceiveTimeout");

  /** A classic actor inherits these, so the call names the application's own class. */
  private static final Pattern INHERITED =
      Pattern.compile("persist(All)?(Async)?\\(.*/(Function1|Procedure);\\)V");

  private SendingCalls() {}

  /**
   * A transformer that can retransform runs after those that cannot. So a tool such as JaCoCo,
   * which knows a class by its checksum, sees the class as it was compiled.
   */
  public static void install(Instrumentation instrumentation) {
    instrumentation.addTransformer(new SendingCalls(), true);
  }

  @Override
  byte @Nullable [] weave(
      @Nullable ClassLoader loader, String name, @Nullable Class<?> redefined, byte[] bytes) {
    return loader == null || Libraries.isListed(name.replace('/', '.')) ? null : weave(bytes);
  }

  /** Null if the class has no such call. */
  static byte @Nullable [] weave(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    if (!(text.contains("org/apache/pekko/")
        || text.contains("akka/")
        || (text.contains("persist") && text.contains("scala/Function1")))) {
      return null;
    }
    try {
      ClassReader reader = new ClassReader(bytes);
      ClassWriter writer = new ClassWriter(reader, 0);
      Marker marker = new Marker(writer);
      reader.accept(marker, 0);
      return marker.hasMarked ? writer.toByteArray() : null;
    } catch (RuntimeException tooNewOrTooLarge) {
      return null;
    }
  }

  /** 1 if the call sends at once, -1 if it asks for a later send or write, and otherwise 0. */
  private static int signOf(String owner, String method, String descriptor) {
    if (!owner.startsWith("org/apache/pekko/") && !owner.startsWith("akka/")) {
      return method.startsWith("persist") && INHERITED.matcher(method + descriptor).matches()
          ? -1
          : 0;
    } else if (owner.contains("/http/") || owner.contains("/stream/")) {
      return 0;
    } else if (NOW.matcher(method).matches() && !owner.contains("/Effect")) {
      return 1;
    }
    boolean later =
        (LATER.matcher(method).matches() && !method.equals("persistenceId"))
            || (method.equals("to") && owner.contains("$Pipeable"))
            || (method.startsWith("schedule") && descriptor.contains("/ActorRef;"));
    return later ? -1 : 0;
  }

  private static final class Marker extends ClassVisitor {
    boolean hasMarked;
    private @Nullable String file;

    Marker(ClassWriter out) {
      super(Opcodes.ASM9, out);
    }

    @Override
    public void visitSource(@Nullable String source, @Nullable String debug) {
      file = source;
      super.visitSource(source, debug);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] thrown) {
      return new MethodVisitor(
          api, super.visitMethod(access, name, descriptor, signature, thrown)) {
        private int line;
        private int moreStack;

        @Override
        public void visitLineNumber(int number, Label start) {
          line = number;
          super.visitLineNumber(number, start);
        }

        @Override
        public void visitMethodInsn(
            int opcode, String owner, String callee, String takes, boolean ofInterface) {
          int sign = line == 0 ? 0 : signOf(owner, callee, takes);
          int site = sign == 0 || file == null ? Sites.NONE : sign * Sites.of(file, line);
          if (site != Sites.NONE) {
            note(site);
          }
          super.visitMethodInsn(opcode, owner, callee, takes, ofInterface);
          if (site != Sites.NONE) {
            note(Sites.NONE);
          }
        }

        private void note(int site) {
          hasMarked = true;
          moreStack = 1;
          super.visitLdcInsn(site);
          super.visitMethodInsn(
              Opcodes.INVOKESTATIC, Type.getInternalName(CallSites.class), "at", "(I)V", false);
        }

        @Override
        public void visitMaxs(int stack, int locals) {
          super.visitMaxs(stack + moreStack, locals);
        }
      };
    }
  }
}
