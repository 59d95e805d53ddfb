package testapp

/** The notes that must stand in some relation to an event, and those that may. */
final case class Bounds(must: Set[String], may: Set[String]) {
  def ++(other: Bounds): Bounds = Bounds(must ++ other.must, may ++ other.may)
  def +(note: String): Bounds = Bounds(must + note, may + note)
  def or(other: Bounds): Bounds = Bounds(must & other.must, may ++ other.may)
  def optional: Bounds = Bounds(Set.empty, may)
}

/**
 * An event's past by the contract, which a random program works out with no help from the agent.
 *
 * @param raced whether two threads may have completed one of its futures at once, which the agent may leave unknown
 */
final case class Past(before: Bounds, causes: Bounds, raced: Boolean) {
  def ++(other: Past): Past = Past(before ++ other.before, causes ++ other.causes, raced || other.raced)

  /** One of the two, and the program cannot tell which. */
  def or(other: Past): Past = Past(before.or(other.before), causes.or(other.causes), raced || other.raced)

  /** For the set-up of a callback that is transport, which need not order anything. */
  def optional: Past = Past(before.optional, causes.optional, raced)
  def withoutCauses: Past = copy(causes = Past.none.causes)
}

object Past {
  private val nothing = Bounds(Set.empty, Set.empty)
  val none: Past = Past(nothing, nothing, raced = false)
}

/** What a future will hold. A null cannot be piped. */
sealed trait Result

object Result {
  case object Value extends Result
  case object Null extends Result
  case object Failure extends Result

  def failureIf(fails: Boolean): Result = if (fails) Failure else Value
}

/** How a future ended. */
final case class Ending(past: Past, value: AnyRef)

/**
 * A future, a task or a thread, beside the program's own account of it. To read the real one would be a wait.
 *
 * @param makers more than one if the library may have returned its source in place of a new future
 * @param ending defined by the time that the real one is complete
 */
final class Pending(val name: String, val real: AnyRef, val result: Result, val makers: Set[String], val ending: () => Option[Ending]) {
  def fails: Boolean = result == Result.Failure
  def past: Past = ending().get.past
  override def toString: String = name
}
