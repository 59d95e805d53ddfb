/** Broken: an ask's callback blocks for 0.7 s. In the control it first sends something that no rule names. */
object Main extends Case {
  def play(): Unit = flow("callback", violated = "releases-in-time") { (k, _) =>
    val log = dock()
    capture(k).foreach { _ =>
      if (control) log ! "working"
      Thread.sleep(700)
      release(k)
    }
  }
}
