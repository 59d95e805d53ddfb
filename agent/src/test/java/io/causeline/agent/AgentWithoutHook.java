package io.causeline.agent;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** A copy of the agent's jar in which one hook does nothing, as if a new release went around it. */
final class AgentWithoutHook {
  private AgentWithoutHook() {}

  static Path make(String hook, Path folder) throws IOException {
    return change("hooks/" + hook, "enter|exit", AgentWithoutHook::empty, folder);
  }

  /**
   * A copy with another fault: this test, written as {@code package/Class#method}, always passes.
   */
  static Path withAlwaysTrue(String test, Path folder) throws IOException {
    String[] parts = test.split("#", -1);
    Consumer<MethodNode> pass =
        method -> {
          method.instructions.clear();
          method.visitInsn(Opcodes.ICONST_1);
          method.visitInsn(Opcodes.IRETURN);
        };
    return change(parts[0], parts[1], pass, folder);
  }

  private static Path change(String type, String methods, Consumer<MethodNode> change, Path folder)
      throws IOException {
    Path jar = Files.copy(App.AGENT, folder.resolve(App.AGENT.getFileName()));
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      Path file = files.getPath("io/causeline/agent/" + type + ".class");
      ClassNode code = new ClassNode();
      new ClassReader(Files.readAllBytes(file)).accept(code, ClassReader.SKIP_DEBUG);
      code.methods.stream().filter(method -> method.name.matches(methods)).forEach(change);
      ClassWriter changed = new ClassWriter(ClassWriter.COMPUTE_MAXS);
      code.accept(changed);
      Files.write(file, changed.toByteArray());
    }
    return jar;
  }

  private static void empty(MethodNode method) {
    method.instructions.clear();
    method.visitInsn(Opcodes.ACONST_NULL);
    method.visitInsn(method.desc.endsWith(")V") ? Opcodes.RETURN : Opcodes.ARETURN);
  }
}
