package io.causeline.agent.weave;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.SerialVersionUIDAdder;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Gives one class its grafts and its hooks. Its other methods are copied without being parsed. */
final class ClassWeaver extends ClassVisitor {
  /** The methods that each site has been woven into. */
  final Map<Site, Set<String>> hooked = new LinkedHashMap<>();

  private final ClassReader reader;
  private final String className;
  private final List<Graft> grafts;
  private final List<Site> sites;
  private final Map<String, Type> fields = new HashMap<>();
  private final List<MethodNode> outlines = new ArrayList<>();

  ClassWeaver(byte[] classFile, List<Graft> grafts, List<Site> sites) {
    super(Opcodes.ASM9);
    reader = new ClassReader(classFile);
    className = reader.getClassName();
    this.grafts = grafts;
    this.sites = sites;
    for (Site site : sites) {
      hooked.put(site, new HashSet<>());
    }
  }

  byte[] weave() {
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    cv = writer;
    // Java's serialization must take the class for the same as in a JVM with no agent.
    ClassVisitor first = gainsMethods() ? new SerialVersionUIDAdder(this) : this;
    first = grafts.contains(Graft.STATUS_GETTER) ? new StatusGetter(first) : first;
    reader.accept(first, ClassReader.EXPAND_FRAMES);
    return writer.toByteArray();
  }

  /** The JDK's classes state their versions, and some are woven before a digest can be had. */
  private boolean gainsMethods() {
    return grafts.stream().anyMatch(graft -> graft.face != null)
        && Artifact.of(className.replace('/', '.')) != Artifact.JDK;
  }

  @Override
  public void visit(
      int version, int access, String name, String signature, String parent, String[] interfaces) {
    Set<String> all = new LinkedHashSet<>(List.of(interfaces));
    for (Graft graft : grafts) {
      if (graft.face != null) {
        all.add(Type.getInternalName(graft.face));
      }
    }
    super.visit(versionFor(version), access, name, signature, parent, all.toArray(new String[0]));
  }

  /** A graft may need {@code invokedynamic}, and Java 7's verifier needs Java 6's frames. */
  private static int versionFor(int version) {
    int major = version & 0xFFFF;
    if (major < Opcodes.V1_6) {
      throw new IllegalArgumentException("it was compiled for Java 5 or older");
    }
    return major == Opcodes.V1_6 ? Opcodes.V1_7 : version;
  }

  @Override
  public FieldVisitor visitField(
      int access, String name, String descriptor, String signature, Object value) {
    fields.put(name, Type.getType(descriptor));
    return super.visitField(access, name, descriptor, signature, value);
  }

  @Override
  public MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] exceptions) {
    MethodVisitor rewritten = super.visitMethod(access, name, descriptor, signature, exceptions);
    for (Graft graft : grafts) {
      rewritten = graft.rewrite(rewritten);
    }
    if (className.equals(ClosedLoaders.OWNER)
        && name.concat(descriptor).equals(ClosedLoaders.METHOD)) {
      return new ClosedLoaders(rewritten);
    }
    MethodVisitor out =
        className.equals(PendingCounts.OWNER) ? new PendingCounts(rewritten) : rewritten;
    List<Site> matching = new ArrayList<>();
    for (Site site : sites) {
      if (site.matches(access, name, descriptor)) {
        // The first site is woven last, and so runs outermost.
        matching.add(0, site);
      }
    }
    if (matching.isEmpty()) {
      return out;
    }
    return new MethodNode(Opcodes.ASM9, access, name, descriptor, signature, exceptions) {
      @Override
      public void visitEnd() {
        if (!onlyCallsItsNamesake(this)) {
          for (Site site : matching) {
            if (weave(this, site)) {
              Objects.requireNonNull(hooked.get(site))
                  .add(Objects.requireNonNull(site.nameFor(name)));
            }
          }
        }
        accept(out);
      }
    };
  }

  /** False if the method lacks the instruction that the hook is to surround. */
  private boolean weave(MethodNode method, Site site) {
    if (site.hook().at().isEmpty()) {
      HookedMethod.weave(className, fields, method, site);
      return true;
    }
    int before = outlines.size();
    for (AbstractInsnNode step : method.instructions.toArray()) {
      String member = Outline.memberOf(step);
      if (member != null && site.isAt(member)) {
        String name = "causeline$" + outlines.size();
        boolean isInterface = (reader.getAccess() & Opcodes.ACC_INTERFACE) != 0;
        MethodNode moved =
            Outline.move(className, isInterface, method, step, name, site.needsThis());
        HookedMethod.weaveOutline(className, fields, moved, site);
        outlines.add(moved);
      }
    }
    return outlines.size() > before;
  }

  /**
   * A hook on such a bridge would fire twice. Scala 3 also calls it a bridge when a class takes a
   * method from a trait, and that one has no namesake.
   */
  private static boolean onlyCallsItsNamesake(MethodNode method) {
    if ((method.access & Opcodes.ACC_BRIDGE) == 0) {
      return false;
    }
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof MethodInsnNode call && call.itf && call.name.equals(method.name + "$")) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void visitEnd() {
    for (Graft graft : grafts) {
      graft.addTo(new AddedFields(cv, className, fields));
    }
    outlines.forEach(method -> method.accept(cv));
    super.visitEnd();
  }
}
