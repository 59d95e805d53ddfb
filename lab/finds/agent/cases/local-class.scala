import org.apache.pekko.actor._

/** The classes are declared inside a method, as in a test's body. The control has them in an object. */
object Main extends Case {
  object Members {
    case class Overload(k: String)
    case class Cleared(k: String)
    class Crane extends Actor { def receive = { case k: String => dock() ! Audit(k) } }
  }

  def play(): Unit = {
    case class Overload(k: String)
    case class Cleared(k: String)
    class Crane extends Actor { def receive = { case k: String => dock() ! Audit(k) } }

    flow("local", held = "cleared", violated = "no-overload crane-is-quiet") { (k, _) =>
      dock() ! (if (control) Members.Overload(k) else Overload(k))
      system.actorOf(if (control) Props(new Members.Crane) else Props(new Crane)) ! k
      dock() ! (if (control) Members.Cleared(k) else Cleared(k))
      release(k)
    }
  }
}
