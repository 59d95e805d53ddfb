import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/**
 * An agent for monitors that stands in for a missed budget. Once the file "armed" exists, the next
 * slice, key or story does its harm to every monitor that takes it up. Arguments: WORK,HARM,FOLDER.
 */
public class Plant implements ClassFileTransformer, Opcodes {
  private static final String ENGINE = "io/causeline/engine/";
  private static final Map<String, String> METHODS =
      Map.of(
          "slice", "slice/link/Linker.link",
          "key", "judge/Visit.run",
          "story", "story/Telling.tell",
          "reading", "story/Respondent.answer");

  private static String work;
  private static String harm;
  private static Path folder;
  private static volatile Object kept;

  public static void premain(String arguments, Instrumentation instrumentation) {
    String[] words = arguments.split(",");
    work = words[0];
    harm = words[1];
    folder = Path.of(words[2]);
    instrumentation.addTransformer(new Plant());
  }

  public static void touch(long subject) throws IOException {
    if (!Files.exists(folder.resolve("armed"))) {
      return;
    }
    Path name = Path.of(Long.toString(subject));
    try {
      Files.createSymbolicLink(folder.resolve("chosen"), name);
    } catch (FileAlreadyExistsException chosen) {
      if (!Files.readSymbolicLink(folder.resolve("chosen")).equals(name)) {
        return;
      }
    }
    System.err.println("struck by the planted fault");
    List<long[]> parts = new ArrayList<>();
    long[] array = new long[1];
    while (true) {
      switch (harm) {
        case "fills" -> parts.add(new long[16]);
        case "doubles" -> kept = array = Arrays.copyOf(array, 2 * array.length);
        case "leaps" -> kept = new long[1 << 28];
        case "throws" -> throw new IllegalStateException("planted");
        default -> Thread.onSpinWait();
      }
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
    String target = ENGINE.concat(METHODS.get(work));
    if (name == null || !target.startsWith(name.concat("."))) {
      return null;
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    ClassVisitor planter =
        new ClassVisitor(ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String method, String type, String signature, String[] thrown) {
            MethodVisitor code = super.visitMethod(access, method, type, signature, thrown);
            if (target.equals(name + "." + method)) {
              pushSubject(code, name);
              code.visitMethodInsn(INVOKESTATIC, "Plant", "touch", "(J)V", false);
            }
            return new MethodVisitor(ASM9, code) {};
          }
        };
    new ClassReader(bytes).accept(planter, 0);
    return writer.toByteArray();
  }

  private static void pushSubject(MethodVisitor code, String owner) {
    String extent = ENGINE + "protocol/Extent";
    switch (work) {
      case "slice" -> {
        code.visitVarInsn(ALOAD, 1);
        code.visitMethodInsn(
            INVOKEVIRTUAL, ENGINE + "pieces/Sealed", "extent", "()L" + extent + ";", false);
        code.visitMethodInsn(INVOKEVIRTUAL, extent, "slice", "()J", false);
      }
      case "key" -> {
        code.visitVarInsn(ALOAD, 0);
        code.visitFieldInsn(GETFIELD, owner, "row", "L" + ENGINE + "state/Row;");
        code.visitFieldInsn(GETFIELD, ENGINE + "state/Row", "key", "J");
      }
      default -> code.visitInsn(LCONST_1);
    }
  }
}
