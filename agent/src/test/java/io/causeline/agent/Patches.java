package io.causeline.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.ClassNode;

/** Makes a library look like a release that the agent does not know. */
final class Patches {
  private Patches() {}

  /** Writes a copy of a class into a folder, with another name for one method. */
  static void renameMethod(Path folder, String type, String method) throws IOException {
    Remapper names =
        new Remapper(Opcodes.ASM9) {
          @Override
          public String mapMethodName(String owner, String name, String descriptor) {
            return owner.equals(type) && name.equals(method) ? "renamed" : name;
          }
        };
    write(folder, type, names);
  }

  /** The same, but a method of the old name stays, which nobody calls. */
  static void bypassMethod(Path folder, String type, String method) throws IOException {
    renameMethod(folder, type, method);
    Path file = folder.resolve(type + ".class");
    ClassNode code = new ClassNode();
    new ClassReader(Files.readAllBytes(file)).accept(code, 0);
    code.visitMethod(Opcodes.ACC_PRIVATE, method, "()V", null, null).visitInsn(Opcodes.RETURN);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    code.accept(writer);
    Files.write(file, writer.toByteArray());
  }

  /** As {@link #renameMethod}, for a field. */
  static void renameField(Path folder, String type, String field) throws IOException {
    write(folder, type, new SimpleRemapper(Opcodes.ASM9, type + "." + field, "renamed"));
  }

  /** Writes a copy of a Scala class and those inside it, for a library that has not been shaded. */
  static Path unshade(Path folder, String type, String prefix) throws IOException {
    Remapper names =
        new Remapper(Opcodes.ASM9) {
          @Override
          public String map(String name) {
            return name.replace(prefix, "");
          }
        };
    try (Stream<Path> files = Files.list(App.TEST_CLASSES.resolve(type).getParent())) {
      for (Path file : files.toList()) {
        String name = App.TEST_CLASSES.relativize(file).toString();
        if (name.startsWith(type)) {
          write(folder, name.replace(".class", ""), names);
        }
      }
    }
    return folder;
  }

  private static void write(Path folder, String type, Remapper names) throws IOException {
    ClassWriter renamed = new ClassWriter(0);
    new ClassReader(type).accept(new ClassRemapper(renamed, names), 0);
    Files.createDirectories(folder.resolve(type).getParent());
    Files.write(folder.resolve(type + ".class"), renamed.toByteArray());
  }
}
