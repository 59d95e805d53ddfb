import com.spotify.futures.ConcurrencyReducer
import java.util.concurrent.CompletionStage

/** A limiter starts each waiting job from the callback of the one before. The control has room for all. */
object Main extends Case {
  def play(): Unit = {
    val limiter = ConcurrencyReducer.create[AnyRef](if (control) 100 else 1, 100)
    flow("queued", held = "paid") { (k, _) =>
      dock() ! Ack(k)
      limiter.add(() => { release(k); javaCapture(s"slow-$k", 100): CompletionStage[AnyRef] })
    }
    for (i <- 1 to 10) expect(s"queued/$i", held = "own-payment")
  }
}
