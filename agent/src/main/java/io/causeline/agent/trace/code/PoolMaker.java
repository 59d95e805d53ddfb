package io.causeline.agent.trace.code;

import io.causeline.agent.trace.Framework;
import java.lang.StackWalker.StackFrame;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.regex.Pattern;

/** Who has made a pool or a timer, which decides what it means if that has only one thread. */
public final class PoolMaker {
  /** Which of a pool's tasks follow each other. */
  public enum Order {
    /** The application has chosen an executor with one thread. */
    ALL,
    /** A library shares its threads out among workers, and orders the tasks of each of those. */
    BY_WORKER,
    /** A library keeps one for everybody's time-outs. */
    NONE,
    /** It may be any of those. */
    UNKNOWN
  }

  /** What the listed libraries make. The first entry that fits the maker's name counts. */
  private static final List<Map.Entry<Pattern, Order>> LISTED =
      List.of(
          entry(".*\\.SingleScheduler|.*\\.SchedulerCompanionImpl.*", Order.ALL),
          entry("(com\\.google|kotlinx)\\..*", Order.ALL),
          entry("(reactor|io\\.reactivex)\\..*", Order.BY_WORKER),
          entry("(zio|cats|io\\.smallrye)\\..*|monix\\..*\\.Defaults\\$", Order.NONE));

  private static final Set<Class<?>> FACTORIES =
      Set.of(
          Executors.class,
          ThreadPoolExecutor.class,
          ScheduledThreadPoolExecutor.class,
          ForkJoinPool.class);

  /** What else can lie between a constructor and the code that wants the pool. */
  private static final Pattern BETWEEN =
      Pattern.compile(
          "(io\\.causeline\\.agent|java\\.lang\\.(invoke|reflect)|jdk\\.internal\\.reflect)\\..*"
              + "|java\\.util\\.Timer.*|io\\.reactivex\\..*\\.SchedulerPoolFactory");

  /** Its class, and any subclasses of the pool's. Whose they are may show only later. */
  private final List<WeakReference<Class<?>>> classes;

  private volatile Order order;

  private PoolMaker(List<Class<?>> classes, Order order) {
    this.classes = classes.stream().map(type -> new WeakReference<Class<?>>(type)).toList();
    this.order = order;
  }

  private static Map.Entry<Pattern, Order> entry(String makers, Order order) {
    return Map.entry(Pattern.compile(makers), order);
  }

  /** The code that is making a pool now. */
  public static PoolMaker running() {
    List<Class<?>> classes = new ArrayList<>();
    Class<?> maker =
        Callers.walk(
            frames ->
                frames
                    .filter(frame -> !isPartOfMaking(frame.getDeclaringClass()))
                    .dropWhile(frame -> isSubclass(frame) && classes.add(frame.getDeclaringClass()))
                    .<Class<?>>map(StackFrame::getDeclaringClass)
                    .findFirst()
                    .orElse(Object.class));
    classes.add(maker);
    return new PoolMaker(classes, orderOf(maker));
  }

  private static boolean isPartOfMaking(Class<?> type) {
    return FACTORIES.contains(type) || BETWEEN.matcher(type.getName()).matches();
  }

  private static boolean isSubclass(StackFrame frame) {
    return ThreadPoolExecutor.class.isAssignableFrom(frame.getDeclaringClass())
        && frame.getMethodName().equals("<init>");
  }

  private static Order orderOf(Class<?> maker) {
    String name = maker.getName();
    if (Framework.owns(maker)) {
      return Order.ALL;
    } else if (!Libraries.runsApplicationsWork(name) || !TaskOrigins.isApplicationsCode(maker)) {
      return Libraries.isListed(name) ? Order.NONE : Order.UNKNOWN;
    }
    return LISTED.stream()
        .filter(entry -> entry.getKey().matcher(name).matches())
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(Order.UNKNOWN);
  }

  public Order order() {
    for (int at = 0; order == Order.UNKNOWN && at < classes.size(); at++) {
      Class<?> type = classes.get(at).get();
      if (type != null && Whose.of(type) == Whose.OWN) {
        order = Order.ALL;
      }
    }
    return order;
  }
}
