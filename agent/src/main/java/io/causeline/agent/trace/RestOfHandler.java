package io.causeline.agent.trace;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The code that a handler may yet run, from where its thread stands: the rest of each method on its
 * stack, and all that those call. Each instance answers one question.
 */
final class RestOfHandler {
  /** Beyond so many, anything may follow. */
  private static final int PLACES_MAX = 500_000;

  /** The framework's methods that hand an actor one message. */
  private static final List<String> BOUNDS =
      List.of("actor.ActorCell.invoke", "actor.typed.internal.StashBufferImpl.interpret");

  private static final Pattern STASHES = Pattern.compile("stash");
  private static final Pattern TELLS = Pattern.compile("\\$bang|tell|forward");

  /** How a state machine changes its state. */
  private static final Pattern MOVES = Pattern.compile("go[tT]o");

  /** These record something too, mostly. */
  private static final Pattern ACTS =
      Pattern.compile(
          "\\$qmark.*|ask.*|pipe.*|spawn.*|actorOf|stop|publish|persist.*|unstash.*"
              + "|start\\w*Timer\\w*|schedule.*|.*[rR]eply|run(With|Foreach|Fold)?");

  private record Place(MethodNode method, AbstractInsnNode step) {}

  private final List<StackTraceElement> stack;
  private final HandlersCode code;
  private final Makings makings;
  private final Set<AbstractInsnNode> reached = new HashSet<>();

  /** Where a partial function on the stack calls its default. */
  private final Set<AbstractInsnNode> fallBacks = new HashSet<>();

  private final Set<String> called = new HashSet<>();
  private final Deque<Place> next = new ArrayDeque<>();

  /** Whether the question is about a stash that the actor has, which its helpers may reach. */
  private boolean seeksStash;

  // Most handlers need neither.
  private @Nullable Callbacks callbacks;
  private @Nullable Loans loans;

  /** The stack is one that {@link #framesOf} has given, and is not empty. */
  RestOfHandler(List<StackTraceElement> stack, Class<?>[] loaded) {
    this.stack = stack;
    code = new HandlersCode(stack, loaded);
    makings = new Makings(code);
  }

  /** A handler's part of its thread's stack, innermost first. Empty outside the application. */
  static List<StackTraceElement> framesOf(StackTraceElement[] thread) {
    List<StackTraceElement> frames = new ArrayList<>();
    int applications = 0;
    for (StackTraceElement frame : thread) {
      String method = Framework.belowRoot(frame.getClassName()) + "." + frame.getMethodName();
      if (Framework.startsWithAny(method, BOUNDS)) {
        break;
      } else if (frame.getClassName().contains("$$Lambda")) {
        // Only some JVMs show these.
        continue;
      }
      frames.add(frame);
      applications = HandlersCode.mayBeOwn(frame.getClassName()) ? frames.size() : applications;
    }
    return List.copyOf(frames.subList(0, applications));
  }

  /**
   * Whether it may stash before it sends. After a send, the step is one either way.
   *
   * @param hasStash whether another of the actor's handlers, which may get the message next, could
   */
  boolean mayStash(boolean hasStash) {
    seeksStash = hasStash;
    return isIn(STASHES)
        || (hasStash
            && (isInGuard() || code.stepsOnStack().anyMatch(RestOfHandler::keepsStashEffect)))
        || stack.stream().anyMatch(frame -> hasBorrowedStash(frame.getClassName()))
        || mayReach(
            call ->
                STASHES.matcher(call.name).matches()
                    || reflects(call)
                    || hasBorrowedStash(call.owner)
                    || (hasStash && handsOn(call)),
            this::tells);
  }

  boolean maySend() {
    return isIn(TELLS)
        || mayReach(
            call -> tells(call) || code.isFrameworks(call, ACTS) || usesFuture(call),
            call -> false);
  }

  private boolean isIn(Pattern names) {
    return stack.stream().anyMatch(frame -> names.matcher(frame.getMethodName()).matches());
  }

  private static boolean reflects(MethodInsnNode call) {
    return call.name.startsWith("invoke")
        && call.owner.matches("java/lang/(reflect/Method|invoke/MethodHandle)");
  }

  private boolean hasBorrowedStash(String className) {
    return lentTo(className).stream()
        .flatMap(HandlersCode::ancestors)
        .anyMatch(type -> Framework.nameOf(type).matches(".*\\.Stash(Support|Buffer)"));
  }

  private List<Class<?>> lentTo(String className) {
    if (!seeksStash || !code.isUnread(className)) {
      return List.of();
    } else if (loans == null) {
      loans = new Loans(code, callbacks().classes());
    }
    return loans.to(className);
  }

  private Callbacks callbacks() {
    if (callbacks == null) {
      callbacks =
          new Callbacks(code, makings, seeksStash ? Circle.around(code) : code.nestedOnStack());
    }
    return callbacks;
  }

  /** Whether an interceptor, or a partial function that does not apply, passes the message on. */
  private boolean handsOn(MethodInsnNode call) {
    return call.owner.endsWith("BehaviorInterceptor$ReceiveTarget")
        || call.name.startsWith("aroundReceive")
        || fallBacks.contains(call);
  }

  /** Whether it stands in a test by which the framework chooses among handlers. */
  private boolean isInGuard() {
    for (int frame = 0; frame < stack.size(); frame++) {
      String caller = frame + 1 < stack.size() ? stack.get(frame + 1).getClassName() : "";
      if ((caller.isEmpty()
              || caller.startsWith("scala.PartialFunction")
              || !Framework.belowRoot(caller).isEmpty())
          && code.methodsOf(stack.get(frame)).stream().anyMatch(it -> it.desc.endsWith(")Z"))) {
        return true;
      }
    }
    return false;
  }

  /** A persistent behavior stashes by returning an effect, which it may have made long before. */
  private static boolean keepsStashEffect(AbstractInsnNode step) {
    AbstractInsnNode use = Makings.useOf(step);
    return step instanceof MethodInsnNode call
        && STASHES.matcher(call.name).matches()
        && call.owner.contains("Effect")
        && use != null
        && (use.getOpcode() == Opcodes.PUTFIELD || use.getOpcode() == Opcodes.PUTSTATIC);
  }

  private boolean tells(MethodInsnNode call) {
    return code.isFrameworks(call, TELLS);
  }

  private static boolean usesFuture(MethodInsnNode call) {
    return call.owner.matches(
        "(scala|java/util)/concurrent/(\\w*(Future|Promise|Stage|Await|Execut)[\\w$]*)");
  }

  private boolean mayReach(Predicate<MethodInsnNode> sought, Predicate<MethodInsnNode> endsPath) {
    for (int frame = 0; frame < stack.size(); frame++) {
      resume(frame);
      enterCallbacksIfUnread(stack.get(frame).getClassName());
    }
    while (!next.isEmpty() && reached.size() < PLACES_MAX) {
      Place at = next.pop();
      if (at.step instanceof MethodInsnNode call) {
        if (sought.test(call)) {
          return true;
        } else if (endsPath.test(call)) {
          continue;
        }
        follow(call);
      }
      if (!makings.bodiesOf(at.step).isEmpty() && !makings.isKept(at.step)) {
        enterFunction(at.step);
      }
      goOn(at.method, at.step);
    }
    return !next.isEmpty();
  }

  /** Goes on after each call at which this frame may stand. Overloads differ in their lines. */
  private void resume(int frame) {
    String callee = frame == 0 ? "" : stack.get(frame - 1).getMethodName();
    List<Place> onLine = placesOnLine(stack.get(frame));
    List<Place> calls =
        onLine.stream()
            .filter(at -> at.step instanceof MethodInsnNode call && call.name.equals(callee))
            .toList();
    // The frame of a lambda's own class is left out, so the call to it has another name.
    for (Place at : calls.isEmpty() ? onLine : calls) {
      if (frame == 0 || at.step instanceof MethodInsnNode) {
        goOn(at.method, at.step);
        noteFallBacks(at.method);
      }
      if (isCalledInLoop(frame)) {
        enter(at.method);
      }
    }
  }

  private List<Place> placesOnLine(StackTraceElement frame) {
    List<Place> places = new ArrayList<>();
    for (MethodNode method : code.methodsOf(frame)) {
      int line = -1;
      for (AbstractInsnNode step : method.instructions) {
        line = step instanceof LineNumberNode number ? number.line : line;
        if (line == frame.getLineNumber() || frame.getLineNumber() < 0) {
          places.add(new Place(method, step));
        }
      }
    }
    return places;
  }

  /** The default is the second argument, and is applied to the first. */
  private void noteFallBacks(MethodNode method) {
    for (AbstractInsnNode step : method.instructions) {
      if (method.name.equals("applyOrElse")
          && step instanceof MethodInsnNode call
          && call.owner.equals("scala/Function1")
          && call.getPrevious().getPrevious() instanceof VarInsnNode receiver
          && receiver.var == 2) {
        fallBacks.add(call);
      }
    }
  }

  /** Whether a collection calls this frame's method, as it may again for its next element. */
  private boolean isCalledInLoop(int frame) {
    return frame + 1 < stack.size()
        && Framework.startsWithAny(
            stack.get(frame + 1).getClassName(),
            List.of("scala.collection.", "java.util.", "java.lang.Iterable"));
  }

  private void goOn(MethodNode method, AbstractInsnNode step) {
    int opcode = step.getOpcode();
    if (step instanceof JumpInsnNode jump) {
      reach(method, jump.label);
    } else if (step instanceof TableSwitchInsnNode choice) {
      choice.labels.forEach(label -> reach(method, label));
      reach(method, choice.dflt);
      return;
    } else if (step instanceof LookupSwitchInsnNode choice) {
      choice.labels.forEach(label -> reach(method, label));
      reach(method, choice.dflt);
      return;
    }
    int index = method.instructions.indexOf(step);
    for (TryCatchBlockNode block : method.tryCatchBlocks) {
      if (method.instructions.indexOf(block.start) <= index
          && index < method.instructions.indexOf(block.end)) {
        reach(method, block.handler);
      }
    }
    boolean returns = opcode >= Opcodes.IRETURN && opcode <= Opcodes.RETURN;
    if (!returns && opcode != Opcodes.GOTO && opcode != Opcodes.ATHROW) {
      reach(method, step.getNext());
    }
  }

  private void reach(MethodNode method, @Nullable AbstractInsnNode step) {
    if (step != null && reached.add(step)) {
      next.push(new Place(method, step));
    }
  }

  private void enter(MethodNode method) {
    reach(method, method.instructions.getFirst());
  }

  private void enterFunction(AbstractInsnNode making) {
    makings.bodiesOf(making).forEach(this::enter);
  }

  private void follow(MethodInsnNode call) {
    if (seeksStash && isPlatforms(call.owner)) {
      enterOlderFunctions(call);
    }
    boolean virtual =
        call.getOpcode() == Opcodes.INVOKEVIRTUAL || call.getOpcode() == Opcodes.INVOKEINTERFACE;
    if (!called.add(call.owner + "." + call.name + call.desc + virtual)) {
      return;
    }
    code.targetsOf(call, virtual).forEach(this::enter);
    enterCallbacksIfUnread(call.owner);
    if (code.isFrameworks(call, MOVES)) {
      code.stepsOnStack()
          .filter(this::makesTransitionHandler)
          .toList()
          .forEach(this::enterFunction);
    }
    if (call.getOpcode() == Opcodes.INVOKEINTERFACE || (virtual && code.isAbstract(call))) {
      callbacks().ofInterface(call).forEach(this::enter);
    }
  }

  private static boolean isPlatforms(String internalName) {
    return Framework.isPlatform(internalName.replace('/', '.'));
  }

  private void enterOlderFunctions(MethodInsnNode call) {
    for (String type : Callbacks.olderFunctionsOf(call)) {
      if (called.add(type)) {
        callbacks().ofFunction(type).forEach(this::enter);
      }
    }
  }

  private boolean makesTransitionHandler(AbstractInsnNode step) {
    return Makings.useOf(step) instanceof MethodInsnNode use && use.name.equals("onTransition");
  }

  private void enterCallbacksIfUnread(String className) {
    if (!code.isUnread(className)) {
      return;
    } else if (called.add("callbacks")) {
      callbacks().ofLibrary().forEach(this::enter);
    }
    for (Class<?> lent : lentTo(className)) {
      HandlersCode.ancestors(lent).flatMap(code::methodsOf).forEach(this::enter);
    }
  }
}
