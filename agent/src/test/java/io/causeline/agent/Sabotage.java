package io.causeline.agent;

import io.causeline.agent.weave.Rebrand;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;

/** Makes broken copies of the agent and of the framework. */
final class Sabotage {
  private Sabotage() {}

  /** A copy of the agent in which every hook throws a linkage error. */
  static Path agentWhoseHooksThrow(Path folder) throws IOException {
    Path jar = Files.copy(App.AGENT, folder.resolve(App.AGENT.getFileName()));
    try (FileSystem zip = FileSystems.newFileSystem(jar);
        Stream<Path> files = Files.walk(zip.getPath("io/causeline/agent"))) {
      for (Path file : files.filter(Sabotage::isHook).toList()) {
        Files.write(file, rewrite(Files.readAllBytes(file), Throwing::new));
      }
    }
    return jar;
  }

  private static boolean isHook(Path file) {
    return file.toString().contains("/hooks/") || file.toString().contains("Hooks$");
  }

  /** Has the message buffer call a copy of a hooked method, as an inlining compiler would. */
  static void inlineHookedMethod(String classPath, Path folder) throws IOException {
    patchFramework(
        classPath, folder, "util/MessageBuffer.class", bytes -> rewrite(bytes, Inlining::new));
    patchFramework(
        classPath, folder, "util/MessageBuffer$Node.class", bytes -> rewrite(bytes, Inlining::new));
  }

  /** Has the framework call itself version 9.0.0. */
  static void changeVersion(Path folder) throws IOException {
    String version = frameworkJar(App.classPath()).replaceAll(".*-|\\.jar$", "");
    UnaryOperator<String> newer = text -> text.equals(version) ? "9.0.0" : text;
    for (String type : List.of("Version$", "actor/ActorSystem$", "actor/ActorSystem$Settings")) {
      patchFramework(
          App.classPath(), folder, type + ".class", bytes -> Rebrand.move(bytes, "-", "-", newer));
    }
  }

  private static String frameworkJar(String classPath) {
    return Stream.of(classPath.split(File.pathSeparator))
        .filter(jar -> jar.contains("kko-actor_") || jar.contains("kka-actor_"))
        .findFirst()
        .orElseThrow();
  }

  private static void patchFramework(
      String classPath, Path folder, String file, UnaryOperator<byte[]> change) throws IOException {
    String jar = frameworkJar(classPath);
    String name = (jar.contains("akka-actor_") ? "akka/" : "org/apache/pekko/") + file;
    try (FileSystem zip = FileSystems.newFileSystem(Path.of(jar))) {
      Files.createDirectories(folder.resolve(name).getParent());
      Files.write(folder.resolve(name), change.apply(Files.readAllBytes(zip.getPath(name))));
    }
  }

  private static byte[] rewrite(byte[] classFile, UnaryOperator<ClassVisitor> change) {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    new ClassReader(classFile).accept(change.apply(writer), 0);
    return writer.toByteArray();
  }

  private static final class Throwing extends ClassVisitor {
    Throwing(ClassVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] exceptions) {
      MethodVisitor next = super.visitMethod(access, name, descriptor, signature, exceptions);
      if (!name.equals("enter") && !name.equals("exit")) {
        return next;
      }
      return new MethodVisitor(Opcodes.ASM9, next) {
        @Override
        public void visitCode() {
          super.visitCode();
          visitMethodInsn(Opcodes.INVOKESTATIC, "java/lang/Object", "missing", "()V", false);
        }
      };
    }
  }

  private static final class Inlining extends ClassVisitor {
    Inlining(ClassVisitor next) {
      super(Opcodes.ASM9, next);
    }

    @Override
    public MethodVisitor visitMethod(
        int access, String name, String descriptor, String signature, String[] exceptions) {
      if (name.equals("apply")) {
        MethodVisitor unused = super.visitMethod(access, name, descriptor, signature, exceptions);
        unused.visitInsn(Opcodes.RETURN);
        unused.visitMaxs(0, 0);
        return super.visitMethod(access, "inlined", descriptor, signature, exceptions);
      }
      return new MethodVisitor(
          Opcodes.ASM9, super.visitMethod(access, name, descriptor, signature, exceptions)) {
        @Override
        public void visitMethodInsn(
            int opcode, String owner, String called, String type, boolean isInterface) {
          boolean hooked = owner.endsWith("$Node") && called.equals("apply");
          super.visitMethodInsn(opcode, owner, hooked ? "inlined" : called, type, isInterface);
        }
      };
    }
  }
}
