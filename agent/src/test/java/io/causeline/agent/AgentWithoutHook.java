package io.causeline.agent;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** A copy of the agent's jar in which one hook does nothing, as if a new release went around it. */
final class AgentWithoutHook {
  private AgentWithoutHook() {}

  static Path make(String hook, Path folder) throws IOException {
    Path jar = Files.copy(App.AGENT, folder.resolve(App.AGENT.getFileName()));
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      Path file = files.getPath("io/causeline/agent/hooks/" + hook + ".class");
      ClassNode advice = new ClassNode();
      new ClassReader(Files.readAllBytes(file)).accept(advice, ClassReader.SKIP_DEBUG);
      advice.methods.stream()
          .filter(method -> method.name.matches("enter|exit"))
          .forEach(AgentWithoutHook::empty);
      ClassWriter emptied = new ClassWriter(ClassWriter.COMPUTE_MAXS);
      advice.accept(emptied);
      Files.write(file, emptied.toByteArray());
    }
    return jar;
  }

  private static void empty(MethodNode method) {
    method.instructions.clear();
    method.visitInsn(Opcodes.ACONST_NULL);
    method.visitInsn(method.desc.endsWith(")V") ? Opcodes.RETURN : Opcodes.ARETURN);
  }
}
