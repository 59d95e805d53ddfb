package io.causeline.agent.trace;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.causeline.recorder.fields.SendFinder;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.ClassNode;

/** Finds the types that a class file shows to be messages. */
public final class Sends implements SendFinder {
  /** The framework's types whose first argument is something that is sent. */
  private static final List<String> CARRIERS =
      List.of("ActorRef", "RecipientRef", "EntityRef", "Behavior", "ActorContext", "StatusReply");

  /** The framework's methods that take a message. */
  private static final Pattern SENDING =
      Pattern.compile(
          "(\\$bang|\\$qmark|ask)(\\$extension\\d*)?|tell|forward|publish|start\\w*Timer\\w*|schedule\\w*");

  @Override
  public boolean usesAsMessage(
      byte[] classFile, Set<String> binaryNames, @Nullable ClassLoader loader) {
    String text = new String(classFile, ISO_8859_1);
    List<String> all = binaryNames.stream().map(name -> name.replace('.', '/')).toList();
    List<String> types = all.stream().filter(text::contains).toList();
    try {
      return types.stream().anyMatch(type -> isCarried(text, type))
          || (!types.isEmpty() && sends(classFile, types))
          || (text.contains("$Pipeable") && pipes(classFile, all, loader));
    } catch (RuntimeException unreadable) {
      return false;
    }
  }

  private static boolean isCarried(String signatures, String type) {
    return CARRIERS.stream().anyMatch(carrier -> signatures.contains(carrier + "<L" + type + ";"));
  }

  private static boolean pipes(byte[] classFile, List<String> types, @Nullable ClassLoader loader) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(type, ClassReader.SKIP_DEBUG | ClassReader.EXPAND_FRAMES);
    return type.methods.stream()
        .anyMatch(method -> Pipes.pipesResult(type.name, method, types, loader));
  }

  private static boolean sends(byte[] classFile, List<String> types) {
    ClassReader reader = new ClassReader(classFile);
    boolean[] found = {false};
    reader.accept(
        new ClassVisitor(Opcodes.ASM9) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] thrown) {
            return new AnalyzerAdapter(api, reader.getClassName(), access, name, descriptor, null) {
              @Override
              public void visitMethodInsn(
                  int opcode, String owner, String callee, String takes, boolean ofInterface) {
                if (stack != null && isSend(owner, callee)) {
                  int words = (Type.getArgumentsAndReturnSizes(takes) >> 2) - 1;
                  List<Object> arguments = stack.subList(stack.size() - words, stack.size());
                  found[0] |= types.stream().anyMatch(arguments::contains);
                }
                super.visitMethodInsn(opcode, owner, callee, takes, ofInterface);
              }
            };
          }
        },
        ClassReader.EXPAND_FRAMES | ClassReader.SKIP_DEBUG);
    return found[0];
  }

  static boolean isPipe(String owner, String method) {
    return method.equals("pipe") && isFrameworks(owner);
  }

  static boolean returnsFuture(String descriptor) {
    return descriptor.matches(".*\\)L.*(Future|Stage);");
  }

  private static boolean isSend(String owner, String method) {
    return SENDING.matcher(method).matches() && isFrameworks(owner);
  }

  private static boolean isFrameworks(String owner) {
    return !Framework.belowRoot(owner.replace('/', '.')).isEmpty();
  }
}
