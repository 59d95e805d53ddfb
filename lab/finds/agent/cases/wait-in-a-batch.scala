import org.apache.pekko.stream.scaladsl._
import scala.concurrent.Await
import scala.concurrent.duration._

object Main extends Case {
  def paid(k: String): String = Await.result(capture(k), 5.seconds).k

  def play(): Unit = flow("batch", held = "paid-cause", violated = "not-caused") { (k, _) =>
    val batches =
      if (control) Source.single(k).map(paid).batch(10, List(_))(_ :+ _)
      else Source.single(k).batch(10, first => List(paid(first)))(_ :+ paid(_))
    batches.runForeach(_.foreach(release))
  }
}
