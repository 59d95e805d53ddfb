import java.util.concurrent.CompletableFuture

/** A reply is garbage by the time that its `allOf` is read, and a rule needs its key. The control keeps it. */
object Main extends Case {
  def play(): Unit = for ((name, isRightKey) <- List("own" -> true, "other" -> false))
    flow(name, held = if (isRightKey) "received" else "", violated = if (isRightKey) "" else "received") { (k, _) =>
      var reply = javaCapture(if (isRightKey) k else "another")
      val all = CompletableFuture.allOf(reply)
      if (!control) reply = null
      Thread.sleep(300)
      System.gc()
      all.join()
      release(k)
      java.lang.ref.Reference.reachabilityFence(reply)
    }
}
