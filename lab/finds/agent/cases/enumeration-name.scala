object Verdict extends Enumeration { val Approved, Refused = Value }
object NamedVerdict extends Enumeration {
  val Approved = Value("Approved")
  val Refused = Value("Refused")
}

case class Decide(k: String, verdict: Enumeration#Value)

/** The control gives each value its name as an argument too. */
object Main extends Case {
  def play(): Unit = {
    flow("approved", held = "never-refused only-approved") { (k, _) =>
      dock() ! Decide(k, if (control) NamedVerdict.Approved else Verdict.Approved)
    }
    flow("refused", violated = "never-refused only-approved") { (k, _) =>
      dock() ! Decide(k, if (control) NamedVerdict.Refused else Verdict.Refused)
    }
  }
}
