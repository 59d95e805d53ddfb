package io.causeline.agent.weave;

import static io.causeline.agent.weave.Bytecode.THROWABLE;
import static org.objectweb.asm.commons.InstructionAdapter.OBJECT_TYPE;

import io.causeline.agent.trace.core.Frames;
import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Weaves one hook into one method.
 *
 * <pre>
 * try { entered = enter(...) } catch (Throwable e) { Frames.hookFailed(e) }
 * copy the receiver and the arguments that the exit needs, since Scala's tail calls change them
 * the method's own code, in which each return stores its result and jumps to here
 * try { exit(...) } catch (Throwable e) { Frames.hookFailed(e) }
 * throw what was thrown, or return the result
 * </pre>
 *
 * New variables lie after the method's own. Stack map frames are written by hand, because working
 * them out would load the application's classes.
 */
final class HookedMethod {
  private static final int NONE = -1;

  private final String owner;
  private final Map<String, Type> fields;
  private final MethodNode method;
  private final Type[] parameters;
  private final Type resultType;
  private final int ownSlots;

  /** The types of the new variables that have a value so far, as a frame names them. */
  private final List<Object> added = new ArrayList<>();

  // Where each value is now.
  private final int[] argumentSlots;
  private int thisSlot;
  private int enteredSlot = NONE;
  private Type enteredType = Type.VOID_TYPE;
  private int resultSlot = NONE;
  private int thrownSlot = NONE;

  private HookedMethod(String owner, Map<String, Type> fields, MethodNode method) {
    this.owner = owner;
    this.fields = fields;
    this.method = method;
    parameters = Type.getArgumentTypes(method.desc);
    resultType = Type.getReturnType(method.desc);
    ownSlots = method.maxLocals;
    thisSlot = (method.access & Opcodes.ACC_STATIC) == 0 ? 0 : NONE;
    argumentSlots = new int[parameters.length];
    for (int i = 0, slot = thisSlot + 1; i < parameters.length; slot += parameters[i++].getSize()) {
      argumentSlots[i] = slot;
    }
  }

  /**
   * Changes the method, whose frames must be expanded.
   *
   * @param fields the types of the fields that its class declares
   */
  static void weave(String owner, Map<String, Type> fields, MethodNode method, Site site) {
    new HookedMethod(owner, fields, method).weave(site);
  }

  /** The same for an {@link Outline}, whose last parameter stands for the receiver. */
  static void weaveOutline(String owner, Map<String, Type> fields, MethodNode method, Site site) {
    HookedMethod hooked = new HookedMethod(owner, fields, method);
    hooked.thisSlot = site.needsThis() ? method.maxLocals - 1 : NONE;
    hooked.weave(site);
  }

  static boolean isOfThis(Annotation mark) {
    return mark instanceof Advice.This
        || mark instanceof Advice.FieldValue
        || mark instanceof Advice.InheritedField;
  }

  private void weave(Site site) {
    Method enter = site.enter();
    Method exit = site.exit();
    MethodNode before = newPart();
    site.noteFiring(new Bytecode(before));
    if (enter != null) {
      callEnter(new Bytecode(before), enter);
    }
    if (exit != null) {
      copyFor(new Bytecode(before), exit);
      for (AbstractInsnNode node : method.instructions) {
        if (node instanceof FrameNode frame) {
          frame.local = withAdded(frame.local);
        }
      }
      callExit(exit);
    }
    method.instructions.insert(before.instructions);
    method.tryCatchBlocks.addAll(before.tryCatchBlocks);
  }

  private void callEnter(Bytecode code, Method enter) {
    enteredType = Type.getReturnType(enter);
    if (enteredType.getSize() > 0) {
      code.pushDefault(enteredType);
      enteredSlot = store(code, enteredType);
    }
    Label done = new Label();
    Label failed = beginCall(code, enter);
    if (enteredSlot != NONE) {
      code.store(enteredSlot, enteredType);
    }
    int replaced = enter.getAnnotation(Advice.OnMethodEnter.class).replacesArgument();
    if (replaced != NONE) {
      refuseIfCast(argumentSlots[replaced], parameters[replaced]);
      replace(code, enteredSlot, enteredType, argumentSlots[replaced], parameters[replaced], done);
    }
    List<Object> own = new ArrayList<>();
    if ((method.access & Opcodes.ACC_STATIC) == 0) {
      own.add(isConstructor() ? Opcodes.UNINITIALIZED_THIS : owner);
    }
    for (Type parameter : parameters) {
      own.add(Bytecode.inFrame(parameter));
    }
    endCall(code, withAdded(own), failed, done);
    // The method's own code may begin with a frame, and two cannot share an instruction.
    code.nop();
  }

  /** A stand-in is only of the parameter's own type. */
  private void refuseIfCast(int slot, Type declared) {
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof TypeInsnNode cast
          && cast.getOpcode() == Opcodes.CHECKCAST
          && !cast.desc.equals(declared.getInternalName())
          && cast.getPrevious() instanceof VarInsnNode load
          && load.getOpcode() == Opcodes.ALOAD
          && load.var == slot) {
        throw new IllegalArgumentException(method.name + " casts an argument to " + cast.desc);
      }
    }
  }

  private void copyFor(Bytecode code, Method exit) {
    for (Annotation[] marks : exit.getParameterAnnotations()) {
      Annotation mark = marks[0];
      if (isOfThis(mark) && thisSlot != NONE && thisSlot < ownSlots && !isConstructor()) {
        code.load(thisSlot, OBJECT_TYPE);
        thisSlot = store(code, Type.getObjectType(owner));
      }
      for (int i = 0; i < parameters.length; i++) {
        if (mark instanceof Advice.AllArguments
            || (mark instanceof Advice.Argument argument && argument.value() == i)) {
          code.load(argumentSlots[i], parameters[i]);
          argumentSlots[i] = store(code, parameters[i]);
        }
      }
    }
  }

  private void callExit(Method exit) {
    Advice.OnMethodExit options = exit.getAnnotation(Advice.OnMethodExit.class);
    List<Object> own = isConstructor() ? List.of(owner) : List.of();
    List<Object> inBody = withAdded(own);
    resultSlot = resultType.getSize() == 0 ? NONE : newSlot(resultType);
    LabelNode returned = new LabelNode();
    redirectReturns(returned);

    MethodNode after = newPart();
    Bytecode code = new Bytecode(after);
    after.instructions.add(returned);
    frame(code, withAdded(own));
    if (options.onThrow()) {
      LabelNode start = new LabelNode();
      LabelNode threw = new LabelNode();
      Label either = new Label();
      method.instructions.insert(start);
      method.tryCatchBlocks.add(new TryCatchBlockNode(start, returned, threw, null));
      code.aconst(null);
      thrownSlot = store(code, THROWABLE);
      code.goTo(either);
      after.instructions.add(threw);
      frame(code, inBody, THROWABLE.getInternalName());
      code.store(thrownSlot, THROWABLE);
      if (resultSlot != NONE) {
        code.pushDefault(resultType);
        code.store(resultSlot, resultType);
      }
      code.mark(either);
      frame(code, withAdded(own));
    }

    List<Object> locals = withAdded(own);
    Label done = new Label();
    Label failed = beginCall(code, exit);
    if (options.replacesResult()) {
      Type given = Type.getReturnType(exit);
      replace(code, store(code, given), given, resultSlot, resultType, done);
    } else if (exit.getReturnType() != void.class) {
      throw new IllegalArgumentException(exit + " returns what nobody takes");
    }
    endCall(code, locals, failed, done);
    leave(code, locals);
    method.instructions.add(after.instructions);
    method.tryCatchBlocks.addAll(after.tryCatchBlocks);
  }

  /** Scala may return in the middle of an expression, with more than the result on the stack. */
  private void redirectReturns(LabelNode returned) {
    var analyzer = new AnalyzerAdapter(owner, method.access, method.name, method.desc, null);
    for (AbstractInsnNode node : method.instructions.toArray()) {
      if (node.getOpcode() >= Opcodes.IRETURN && node.getOpcode() <= Opcodes.RETURN) {
        MethodNode jump = newPart();
        Bytecode code = new Bytecode(jump);
        if (resultSlot != NONE) {
          code.store(resultSlot, resultType);
        }
        // A class of the JDK's that is already loaded comes without frames, but is not Scala's.
        List<Object> stack = analyzer.stack == null ? List.of() : analyzer.stack;
        for (int left = stack.size() - resultType.getSize(); left > 0; left--) {
          if (stack.get(left - 1).equals(Opcodes.TOP)) {
            code.pop2();
            left--;
          } else {
            code.pop();
          }
        }
        jump.instructions.add(new JumpInsnNode(Opcodes.GOTO, returned));
        method.instructions.insert(node, jump.instructions);
        method.instructions.remove(node);
      }
      node.accept(analyzer);
    }
  }

  private void leave(Bytecode code, List<Object> locals) {
    if (thrownSlot != NONE) {
      Label nothingThrown = new Label();
      code.load(thrownSlot, THROWABLE);
      code.ifnull(nothingThrown);
      code.load(thrownSlot, THROWABLE);
      code.athrow();
      code.mark(nothingThrown);
      frame(code, locals);
    }
    if (resultSlot != NONE) {
      code.load(resultSlot, resultType);
    }
    code.areturn(resultType);
  }

  /** Calls the hook in a guarded stretch, which {@link #endCall} ends at the returned label. */
  private Label beginCall(Bytecode code, Method hook) {
    Label start = new Label();
    Label failed = new Label();
    code.visitTryCatchBlock(start, failed, failed, THROWABLE.getInternalName());
    code.mark(start);
    Annotation[][] marks = hook.getParameterAnnotations();
    Type[] wanted = Type.getArgumentTypes(hook);
    for (int i = 0; i < wanted.length; i++) {
      code.convert(push(code, marks[i][0], wanted[i]), wanted[i]);
    }
    String type = Type.getInternalName(hook.getDeclaringClass());
    code.invokestatic(type, hook.getName(), Type.getMethodDescriptor(hook), false);
    return failed;
  }

  private static void endCall(Bytecode code, List<Object> locals, Label failed, Label done) {
    code.goTo(done);
    code.mark(failed);
    frame(code, locals, THROWABLE.getInternalName());
    String descriptor = Type.getMethodDescriptor(Type.VOID_TYPE, THROWABLE);
    code.invokestatic(Type.getInternalName(Frames.class), "hookFailed", descriptor, false);
    code.mark(done);
    frame(code, locals);
  }

  /** Pushes what a parameter's mark asks for, and returns its type. */
  private Type push(Bytecode code, Annotation mark, Type wanted) {
    if (mark instanceof Advice.This) {
      return load(code, thisSlot, Type.getObjectType(owner), wanted);
    } else if (mark instanceof Advice.Argument argument) {
      return load(code, argumentSlots[argument.value()], parameters[argument.value()], wanted);
    } else if (mark instanceof Advice.Enter) {
      return load(code, enteredSlot, enteredType, wanted);
    } else if (mark instanceof Advice.Return) {
      return load(code, resultSlot, resultType, wanted);
    } else if (mark instanceof Advice.Thrown) {
      return load(code, thrownSlot, THROWABLE, wanted);
    } else if (mark instanceof Advice.FieldValue field) {
      Type type = Objects.requireNonNull(fields.get(field.value()), field.value());
      code.load(thisSlot, OBJECT_TYPE);
      code.getfield(owner, field.value(), type.getDescriptor());
      return type;
    } else if (mark instanceof Advice.InheritedField field) {
      code.load(thisSlot, OBJECT_TYPE);
      code.getfield(owner, field.value(), wanted.getDescriptor());
    } else if (mark instanceof Advice.AllArguments) {
      pushArguments(code);
    } else {
      code.aconst(mark instanceof Advice.MethodName ? method.name : signature());
    }
    return wanted;
  }

  private static Type load(Bytecode code, int slot, Type type, Type wanted) {
    if (slot == NONE) {
      code.pushDefault(wanted);
      return wanted;
    }
    code.load(slot, type);
    return type;
  }

  private void pushArguments(Bytecode code) {
    code.iconst(parameters.length);
    code.newarray(OBJECT_TYPE);
    for (int i = 0; i < parameters.length; i++) {
      code.dup();
      code.iconst(i);
      code.load(argumentSlots[i], parameters[i]);
      code.convert(parameters[i], OBJECT_TYPE);
      code.astore(OBJECT_TYPE);
    }
  }

  private String signature() {
    StringJoiner names = new StringJoiner(",", "(", ")");
    for (Type parameter : parameters) {
      names.add(parameter.getClassName());
    }
    return names.toString();
  }

  private static void replace(Bytecode code, int from, Type given, int to, Type type, Label done) {
    code.load(from, given);
    code.ifnull(done);
    code.load(from, given);
    if (given.getSort() == Type.ARRAY) {
      code.iconst(0);
      code.aload(OBJECT_TYPE);
    }
    code.convert(given, type);
    code.store(to, type);
  }

  /** Stores the top of the stack in a new variable. */
  private int store(Bytecode code, Type type) {
    int slot = newSlot(type);
    code.store(slot, type);
    return slot;
  }

  private int newSlot(Type type) {
    added.add(Bytecode.inFrame(type));
    method.maxLocals += type.getSize();
    return method.maxLocals - type.getSize();
  }

  /** A frame's variables: these of the method's own, none in its other slots, and the new ones. */
  private List<Object> withAdded(List<Object> own) {
    List<Object> all = new ArrayList<>(own);
    int slots = 0;
    for (Object type : own) {
      slots += type.equals(Opcodes.LONG) || type.equals(Opcodes.DOUBLE) ? 2 : 1;
    }
    for (; slots < ownSlots; slots++) {
      all.add(Opcodes.TOP);
    }
    all.addAll(added);
    return all;
  }

  private static void frame(Bytecode code, List<Object> locals, Object... stack) {
    code.visitFrame(Opcodes.F_NEW, locals.size(), locals.toArray(), stack.length, stack);
  }

  private MethodNode newPart() {
    return new MethodNode(method.access, method.name, method.desc, null, null);
  }

  private boolean isConstructor() {
    return method.name.equals(Hook.CONSTRUCTOR);
  }
}
