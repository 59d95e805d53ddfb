import org.apache.pekko.stream.scaladsl._

/** A source of a future cannot end before that future. Only the reply's timing differs in the control. */
object Main extends Case {
  def refusal(k: String): Source[Any, Any] = {
    val asked = capture(k, if (control) 60 else 0)
    Thread.sleep(25)
    Source.future(asked).filter(_ != Ack(k))
  }

  def play(): Unit = {
    flow("onComplete", held = "paid", violated = "unpaid") { (k, _) =>
      refusal(k).runWith(Sink.onComplete(_ => release(k)))
    }
    flow("orElse", held = "paid", violated = "unpaid") { (k, _) =>
      refusal(k).orElse(Source.single("paid")).runForeach(_ => release(k))
    }
    flow("next", held = "paid", violated = "unpaid") { (k, _) =>
      refusal(k).concatLazy(Source.lazySingle(() => release(k))).run()
    }
    flow("flatten", held = "paid", violated = "unpaid") { (k, _) =>
      Source(List(refusal(k), Source.single("paid"))).flatMapConcat(identity).runForeach(_ => release(k))
    }
  }
}
