import org.apache.pekko.stream.scaladsl._

/** The stream's last element is the reply. Only its timing differs in the control. */
object Main extends Case {
  def reply(k: String): Source[Any, Any] = {
    val asked = capture(k, if (control) 60 else 0)
    Thread.sleep(25)
    Source.future(asked)
  }

  def play(): Unit = {
    flow("element", held = "paid", violated = "unpaid") { (k, _) =>
      Source.single[Any]("header").concat(reply(k)).runForeach(it => if (it == Ack(k)) release(k))
    }
    flow("end", held = "paid", violated = "unpaid") { (k, _) =>
      (Source(List[Any](1, 2)) ++ reply(k)).runWith(Sink.seq).foreach(_ => release(k))
    }
    flow("first", held = "paid", violated = "unpaid") { (k, _) =>
      reply(k).concat(Source.single("trailer")).runForeach(it => if (it == "trailer") release(k))
    }
  }
}
