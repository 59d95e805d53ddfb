package rollcall;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * A second recorder, which shares no code with the agent and knows nothing of behaviors. It writes
 * a line for each message that any actor takes from its mailbox: the time, the actor's path and
 * class, the message's class and identity, and which of the application's classes ran meanwhile.
 *
 * <p>Its argument is a folder for the log, a comma, and a pattern for the application's classes.
 */
public final class RollCall implements ClassFileTransformer {
  private static final String SELF = "rollcall/RollCall";
  private static final String TYPED = "typed.internal.adapter.ActorAdapter";
  private static final ThreadLocal<@Nullable Turn> TURN = new ThreadLocal<>();
  private static OutputStream log = OutputStream.nullOutputStream();

  private record Turn(Object actor, Object message, Set<String> ran, @Nullable Turn outer) {}

  private final Pattern applications;

  private RollCall(Pattern applications) {
    this.applications = applications;
  }

  public static void premain(String argument, Instrumentation instrumentation) throws IOException {
    String[] parts = argument.split(",", 2);
    log = new FileOutputStream(Path.of(parts[0], ProcessHandle.current().pid() + ".tsv").toFile());
    instrumentation.addTransformer(new RollCall(Pattern.compile(parts[1])));
  }

  public static void begin(Object cell, Object message) {
    TURN.set(new Turn(get(cell, "actor"), message, new TreeSet<>(), TURN.get()));
  }

  /** Only a typed actor's class does not say whose it is. */
  public static void ran(String type) {
    Turn turn = TURN.get();
    if (turn != null && turn.actor.getClass().getName().endsWith(TYPED)) {
      turn.ran.add(type);
    }
  }

  /** A turn that throws has no line. */
  public static void end(Object cell) throws IOException {
    Turn turn = TURN.get();
    if (turn == null) {
      return;
    }
    TURN.set(turn.outer);
    String line =
        String.join(
            "\t",
            Long.toString(System.currentTimeMillis()),
            (String) get(get(get(cell, "self"), "path"), "toStringWithoutAddress"),
            named(turn.actor.getClass()).getName(),
            turn.message.getClass().getName(),
            Integer.toString(System.identityHashCode(turn.message)),
            String.join(",", turn.ran));
    // One write for each line, so that a JVM that is killed leaves them all.
    log.write((line + "\n").getBytes(UTF_8));
  }

  private static Class<?> named(Class<?> type) {
    Class<?> base = type.getSuperclass();
    boolean extendsOwn =
        base != Object.class && !base.getName().matches("(org.apache.pekko|akka).*");
    return type.isAnonymousClass() && extendsOwn ? named(base) : type;
  }

  private static Object get(Object target, String getter) {
    try {
      return target.getClass().getMethod(getter).invoke(target);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(getter, e);
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] file) {
    boolean isCell = name.matches("(org/apache/pekko|akka)/actor/ActorCell");
    String type = name.replace('/', '.');
    if (!isCell && !applications.matcher(type).matches()) {
      return file;
    }
    ClassReader reader = new ClassReader(file);
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    reader.accept(
        new ClassVisitor(Opcodes.ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String method, String takes, String signature, String[] thrown) {
            MethodVisitor code = super.visitMethod(access, method, takes, signature, thrown);
            return isCell ? aroundReceives(code) : notingEntry(code, type);
          }
        },
        0);
    return writer.toByteArray();
  }

  /** Scala copies {@code receiveMessage} into its callers, but each copy calls the actor so. */
  private static MethodVisitor aroundReceives(MethodVisitor code) {
    return new MethodVisitor(Opcodes.ASM9, code) {
      @Override
      public void visitMethodInsn(int opcode, String owner, String name, String takes, boolean of) {
        if (!name.equals("aroundReceive")) {
          super.visitMethodInsn(opcode, owner, name, takes, of);
          return;
        }
        super.visitInsn(Opcodes.DUP);
        super.visitVarInsn(Opcodes.ALOAD, 0);
        super.visitInsn(Opcodes.SWAP);
        call(code, "begin", "(Ljava/lang/Object;Ljava/lang/Object;)V");
        super.visitMethodInsn(opcode, owner, name, takes, of);
        super.visitVarInsn(Opcodes.ALOAD, 0);
        call(code, "end", "(Ljava/lang/Object;)V");
      }
    };
  }

  private static MethodVisitor notingEntry(MethodVisitor code, String type) {
    return new MethodVisitor(Opcodes.ASM9, code) {
      @Override
      public void visitCode() {
        super.visitCode();
        super.visitLdcInsn(type);
        call(code, "ran", "(Ljava/lang/String;)V");
      }
    };
  }

  private static void call(MethodVisitor code, String name, String takes) {
    code.visitMethodInsn(Opcodes.INVOKESTATIC, SELF, name, takes, false);
  }
}
