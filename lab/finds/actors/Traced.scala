import io.grpc.Context

object Main extends Service {
  def play(role: List[String]): Unit = for (i <- 1 to 5) {
    if (!control) {
      val job = Context.current().withCancellation()
      job.addListener(_ => (), outside)
      job.close()
    }
    oncePaid(s"paid/$i")(release)
    expect(s"paid/$i", held = "paid paid-cause", violated = "not-caused")
    release(s"unpaid/$i")
    expect(s"unpaid/$i", violated = "paid")
    Thread.sleep(200)
  }
}
