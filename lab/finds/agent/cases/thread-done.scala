import org.apache.pekko.Done

/** Correct: one thread sends Done and then releases. In the control it has sent something before. */
object Main extends Case {
  def play(): Unit = for (i <- 1 to 10) {
    val k = s"thread/$i"
    val (first, second) = (dock(), dock())
    expect(k, held = "done-first")
    new Thread(() => {
      if (control) first ! "hello"
      first ! Done
      second ! Release(k)
    }).start()
    Thread.sleep(40)
  }
}
