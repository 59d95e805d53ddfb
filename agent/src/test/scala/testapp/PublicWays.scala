package testapp

import java.lang.reflect.{InvocationTargetException, Method, Modifier}
import java.util.concurrent._

/** The running JDK's public ways to give a task and to wait for it. Reflection lists them, so a new one is tried too. */
object PublicWays {
  private val Tasks = Set[Class[_]](classOf[Runnable], classOf[Callable[_]], classOf[ForkJoinTask[_]], classOf[java.util.Collection[_]])

  /** `getRawResult` is a plain getter of each subclass. */
  private val NoWaits = Set("getClass", "getForkJoinTaskTag", "getNumberOfDependents", "getRawResult")

  /** Periodic tasks have moves of their own. */
  def toGive(pool: ExecutorService): Vector[Method] =
    methodsOf(if (Modifier.isPublic(pool.getClass.getModifiers)) pool.getClass else classOf[ExecutorService])
      .filter(it => it.getParameterTypes.headOption.exists(Tasks) && it.getName != "remove" && !it.getName.contains("Fixed"))

  def blocks(way: Method): Boolean = way.getName.startsWith("invoke")

  /** Returns the task's future, unless the call has waited for it. */
  def give(pool: ExecutorService, way: Method, work: Callable[AnyRef]): Option[AnyRef] = {
    val task: AnyRef = way.getParameterTypes.head.getSimpleName match {
      case "Runnable"     => new FutureTask(work)
      case "ForkJoinTask" => ForkJoinTask.adapt(work)
      case "Collection"   => java.util.List.of(work)
      case _              => work
    }
    val returned = if (way.getName == "lazySubmit") onBusyPool(call(_, way, List(task))) else call(pool, way, List(task))
    Option.unless(blocks(way))(if (task.isInstanceOf[Future[_]]) task else returned)
  }

  /** A lazy task wakes no worker, so it needs one that is awake. */
  private def onBusyPool(give: ForkJoinPool => AnyRef): AnyRef = {
    val (pool, submitted) = (new ForkJoinPool(1), new CountDownLatch(1))
    pool.execute(() => submitted.await())
    try give(pool)
    finally submitted.countDown()
  }

  /** The ways that give the result of this future, which is complete. */
  def toRead(future: Future[_], fails: Boolean): Vector[Method] =
    methodsOf(List[Class[_]](classOf[CompletableFuture[_]], classOf[ForkJoinTask[_]], classOf[Future[_]]).find(_.isInstance(future)).get)
      .filter(it => it.getName.matches("get.*|join|quietlyJoin.*|.*Now") && !NoWaits(it.getName))
      .filter(it => if (fails) it.getName != "resultNow" else !it.getName.contains("xception"))

  def call(target: AnyRef, way: Method, first: List[AnyRef] = Nil): AnyRef = {
    val millis = if (way.getName == "schedule") 1L else Strand.Patience.toMillis
    val rest = way.getParameterTypes.drop(first.size).map[AnyRef](_.getSimpleName match {
      case "long"     => Long.box(millis)
      case "TimeUnit" => TimeUnit.MILLISECONDS
      case _          => null
    })
    try way.invoke(target, first ++ rest: _*)
    catch { case thrown: InvocationTargetException => throw thrown.getCause }
  }

  private def methodsOf(of: Class[_]) = of.getMethods.filterNot(it => it.isBridge || Modifier.isStatic(it.getModifiers)).sortBy(_.toString).toVector
}
