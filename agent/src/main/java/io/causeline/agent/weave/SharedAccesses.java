package io.causeline.agent.weave;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.SerialVersionUIDAdder;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Shows {@link SharedState} each access to shared state in a class of a {@link JoiningLibrary}. */
final class SharedAccesses {
  private static final String OBJECT = Type.getDescriptor(Object.class);

  /** The hooks that have a quicker form for a method's own object. */
  private static final Set<String> TAKE_OWN_NOTE = Set.of("read", "write", "locked");

  private static final Site SIGNAL = new Site(0, SharedState.Signal.class);
  private static final Site DEMAND = new Site(0, SharedState.Demand.class);

  private final ClassNode type = new ClassNode();
  private final boolean signalsDirectly;
  private final Set<String> sharedFields = new HashSet<>();

  /** Whether the class's own objects are shared state. */
  private boolean isState;

  private boolean changed;

  /** Whether the method in hand can block. All that it reads is then what it has waited for. */
  private boolean blocks;

  /** Whether that method can show the note of its own object, wherever it shows an access. */
  private boolean hasOwnNote;

  private SharedAccesses(byte[] classFile, boolean signalsDirectly) {
    this.signalsDirectly = signalsDirectly;
    new ClassReader(classFile).accept(type, ClassReader.EXPAND_FRAMES);
    for (FieldNode field : type.fields) {
      if ((field.access & (Opcodes.ACC_FINAL | Opcodes.ACC_STATIC)) == 0
          && ((field.access & Opcodes.ACC_VOLATILE) != 0 || holdsResult(field.desc))) {
        sharedFields.add(field.name);
      }
    }
    isState = !sharedFields.isEmpty() || SharedAccess.isConcurrent(type.superName);
    for (MethodNode method : type.methods) {
      isState |= isSynchronized(method);
      for (AbstractInsnNode step : method.instructions) {
        isState |= step.getOpcode() == Opcodes.MONITORENTER;
      }
    }
    isState &= (type.access & Opcodes.ACC_INTERFACE) == 0;
  }

  /** Null if it needs no change. */
  static byte @Nullable [] weave(byte[] classFile, boolean signalsDirectly) {
    SharedAccesses weaver = new SharedAccesses(classFile, signalsDirectly);
    ClassNode type = weaver.type;
    type.methods.forEach(weaver::showAccesses);
    if (!weaver.changed && !weaver.isState) {
      return null;
    }
    if (signalsDirectly) {
      type.methods.forEach(weaver::bound);
    }
    return weaver.finish(classFile);
  }

  /** For a queue, whose callers show its uses. It only gains the room for a note. */
  static byte @Nullable [] makeRoom(byte[] classFile) {
    SharedAccesses weaver = new SharedAccesses(classFile, false);
    weaver.isState = (weaver.type.access & Opcodes.ACC_INTERFACE) == 0;
    return weaver.isState ? weaver.finish(classFile) : null;
  }

  private byte[] finish(byte[] classFile) {
    if (isState) {
      keepSerialVersion(classFile);
      type.interfaces.add(Type.getInternalName(SharedState.Shared.class));
      new AddedFields(type, type.name, new HashMap<>()).variable("causelineWrites", Object.class);
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    return writer.toByteArray();
  }

  /** Java's serialization must take the class for the same as in a JVM with no agent. */
  private void keepSerialVersion(byte[] classFile) {
    ClassNode stated = new ClassNode();
    new ClassReader(classFile).accept(new SerialVersionUIDAdder(stated), ClassReader.SKIP_CODE);
    type.fields = stated.fields;
  }

  private void showAccesses(MethodNode method) {
    int spare = method.maxLocals;
    int size = method.instructions.size();
    blocks = Stream.of(method.instructions.toArray()).anyMatch(SharedAccess::blocks);
    hasOwnNote = isState && keepsThis(method);
    // A constructor may pass its object to nobody before it has called its parent's.
    boolean isMade = !method.name.equals(Hook.CONSTRUCTOR);
    ArrayDeque<TypeInsnNode> unmade = new ArrayDeque<>();
    for (AbstractInsnNode step : method.instructions.toArray()) {
      int opcode = step.getOpcode();
      if (opcode == Opcodes.NEW) {
        unmade.push((TypeInsnNode) step);
      } else if (step instanceof MethodInsnNode call && call.name.equals(Hook.CONSTRUCTOR)) {
        TypeInsnNode made = unmade.poll();
        isMade |= made == null;
        showMaking(method, call, made);
      } else if (isMade) {
        show(method, step, spare);
      }
    }
    if (isSynchronized(method) && method.instructions.size() > 0) {
      method.instructions.insert(call("locked", new VarInsnNode(Opcodes.ALOAD, 0)));
    }
    changed |= method.instructions.size() > size;
  }

  /** Whether the first variable is the finished object everywhere, once any parent's is made. */
  private boolean keepsThis(MethodNode method) {
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof FrameNode frame
          ? frame.local.isEmpty() || !frame.local.get(0).equals(type.name)
          : step instanceof VarInsnNode use && use.var == 0 && use.getOpcode() >= Opcodes.ISTORE) {
        return false;
      }
    }
    return (method.access & Opcodes.ACC_STATIC) == 0;
  }

  /** With no {@code made}, the call is to the parent's constructor, or to another of its own. */
  private void showMaking(MethodNode method, MethodInsnNode call, @Nullable TypeInsnNode made) {
    if (made == null) {
      if (isState && method.name.equals(Hook.CONSTRUCTOR) && call.owner.equals(type.superName)) {
        InsnList noting = new InsnList();
        noting.add(new VarInsnNode(Opcodes.ALOAD, 0));
        noting.add(callOf("maker", "()" + OBJECT));
        noting.add(noteAccess("(" + OBJECT + ")V"));
        method.instructions.insert(call, noting);
      }
    } else if (made.getNext().getOpcode() == Opcodes.DUP
        && made.desc.equals(call.owner)
        && (SharedAccess.isConcurrent(made.desc) || made.desc.equals("java/lang/Object"))) {
      method.instructions.insert(call, call("made", new InsnNode(Opcodes.DUP)));
    }
  }

  private void show(MethodNode method, AbstractInsnNode step, int spare) {
    int opcode = step.getOpcode();
    if (step instanceof MethodInsnNode call && type.name.endsWith("/Trampoline")) {
      showBounce(method, call);
    } else if (step instanceof MethodInsnNode call && isToConsumer(call)) {
      method.instructions.insertBefore(
          call, call("beforeConsumer", new VarInsnNode(Opcodes.ALOAD, 0)));
    } else if (step instanceof MethodInsnNode call) {
      SharedAccess access = SharedAccess.of(call);
      if (access != null) {
        Type[] arguments = Type.getArgumentTypes(call.desc);
        surround(method, step, access, arguments, SharedAccess.isByHandle(call), spare);
      }
    } else if (step instanceof FieldInsnNode field && isShared(field)) {
      boolean reads = opcode == Opcodes.GETFIELD;
      Type[] value = reads ? new Type[0] : new Type[] {Type.getType(field.desc)};
      surround(method, step, reads ? SharedAccess.READ : SharedAccess.WRITE, value, false, spare);
    } else if (opcode == Opcodes.MONITORENTER) {
      showLocking(method, step);
    } else if (opcode == Opcodes.MONITOREXIT && isGuarded(method, step)) {
      method.instructions.insertBefore(step, call("write", new InsnNode(Opcodes.DUP)));
    } else if (opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN && isSynchronized(method)) {
      method.instructions.insertBefore(step, call("write", new VarInsnNode(Opcodes.ALOAD, 0)));
    }
  }

  private boolean isToConsumer(MethodInsnNode call) {
    return signalsDirectly
        && hasOwnNote
        && call.owner.endsWith("/Consumer")
        && call.name.equals("accept");
  }

  private boolean isShared(FieldInsnNode field) {
    return (field.getOpcode() == Opcodes.GETFIELD || field.getOpcode() == Opcodes.PUTFIELD)
        && (field.owner.equals(type.name)
            ? sharedFields.contains(field.name)
            : holdsResult(field.desc) || setsFlag(field));
  }

  /** One part of an operator may open another's gate. Its class does not show what is volatile. */
  private boolean setsFlag(FieldInsnNode field) {
    return signalsDirectly && field.getOpcode() == Opcodes.PUTFIELD && field.desc.equals("Z");
  }

  /** An operator may leave an element in a plain field, for another source's thread to find. */
  private boolean holdsResult(String descriptor) {
    return signalsDirectly && descriptor.matches("Ljava/lang/(Object|Throwable);");
  }

  /**
   * A trampoline runs a task when its giver may have ended. Its queue lasts, so the task counts.
   */
  private void showBounce(MethodNode method, MethodInsnNode call) {
    if (call.name.matches("push|enqueue|run")) {
      String hook = call.name.equals("run") ? "read" : "write";
      method.instructions.insertBefore(call, call(hook, new InsnNode(Opcodes.DUP)));
    }
  }

  /** The operands wait in spare variables, which no stack map frame needs to know. */
  private void surround(
      MethodNode method,
      AbstractInsnNode step,
      SharedAccess access,
      Type[] operands,
      boolean isFirstOperand,
      int spare) {
    InsnList before = new InsnList();
    InsnList reload = new InsnList();
    int slot = spare + 1;
    for (Type operand : operands) {
      before.insert(new VarInsnNode(operand.getOpcode(Opcodes.ISTORE), slot));
      reload.add(new VarInsnNode(operand.getOpcode(Opcodes.ILOAD), slot));
      slot += operand.getSize();
    }
    method.maxLocals = Math.max(method.maxLocals, slot);
    int state = isFirstOperand ? spare + 1 : spare;
    if (!isFirstOperand) {
      before.add(new InsnNode(Opcodes.DUP));
      before.add(new VarInsnNode(Opcodes.ASTORE, state));
    }
    if (access.writes) {
      before.add(call("write", new VarInsnNode(Opcodes.ALOAD, state)));
    }
    before.add(reload);
    method.instructions.insertBefore(step, before);
    if (access.after != null) {
      String after = blocks ? "awaited" : access.after;
      method.instructions.insert(step, call(after, new VarInsnNode(Opcodes.ALOAD, state)));
    }
  }

  /** The JVM compiles no method that calls anything where an exception would leave a lock held. */
  private void showLocking(MethodNode method, AbstractInsnNode enter) {
    LabelNode held = new LabelNode();
    for (AbstractInsnNode next = enter.getNext(); next.getOpcode() < 0; next = next.getNext()) {
      for (TryCatchBlockNode block : method.tryCatchBlocks) {
        block.start = block.start == next && block.type == null ? held : block.start;
      }
    }
    method.instructions.insertBefore(enter, new InsnNode(Opcodes.DUP));
    InsnList after = new InsnList();
    after.add(held);
    after.add(hook("locked"));
    method.instructions.insert(enter, after);
  }

  /** Whether a handler covers this instruction, and none that it belongs to. */
  private static boolean isGuarded(MethodNode method, AbstractInsnNode step) {
    InsnList code = method.instructions;
    int at = code.indexOf(step);
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      if (block.type == null && code.indexOf(block.start) < at && at < code.indexOf(block.end)) {
        return code.indexOf(block.handler) > at;
      }
    }
    return false;
  }

  /** Marks where what a signal has read stops mattering, and what is only demand. */
  private void bound(MethodNode method) {
    if (method.instructions.size() == 0 || method.name.startsWith("<")) {
      return;
    }
    if (method.desc.endsWith(")V") || method.name.matches("try(Emit.*|Complete|Fail)")) {
      HookedMethod.weave(type.name, Map.of(), method, SIGNAL);
    }
    if (method.name.matches("request|cancel|dispose|unsubscribe")) {
      HookedMethod.weave(type.name, Map.of(), method, DEMAND);
    }
  }

  private static boolean isSynchronized(MethodNode method) {
    int access = method.access & (Opcodes.ACC_SYNCHRONIZED | Opcodes.ACC_STATIC);
    return access == Opcodes.ACC_SYNCHRONIZED;
  }

  private InsnList call(String hook, AbstractInsnNode pushState) {
    InsnList code = new InsnList();
    code.add(pushState);
    code.add(hook(hook));
    return code;
  }

  /** Calls a hook with the state, which is on the stack. */
  private InsnList hook(String name) {
    InsnList code = new InsnList();
    if (hasOwnNote && TAKE_OWN_NOTE.contains(name)) {
      // The compiler sees whether the two are the same, and which class has the note.
      code.add(new VarInsnNode(Opcodes.ALOAD, 0));
      code.add(new InsnNode(Opcodes.DUP));
      code.add(noteAccess("()" + OBJECT));
      code.add(callOf(name, "(" + OBJECT.repeat(3) + ")V"));
    } else {
      code.add(callOf(name, "(" + OBJECT + ")V"));
    }
    return code;
  }

  private MethodInsnNode noteAccess(String descriptor) {
    return new MethodInsnNode(
        Opcodes.INVOKEVIRTUAL, type.name, "causelineWrites", descriptor, false);
  }

  private static MethodInsnNode callOf(String hook, String descriptor) {
    String owner = Type.getInternalName(SharedState.class);
    return new MethodInsnNode(Opcodes.INVOKESTATIC, owner, hook, descriptor, false);
  }
}
