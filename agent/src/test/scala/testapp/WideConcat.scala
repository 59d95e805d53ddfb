package testapp

import org.apache.pekko.stream.scaladsl.{Flow, Source}

/** Stands apart from its scenarios, which are also compiled against a Pekko that lacks it. */
object WideConcat {
  def apply[A, B](inner: A => Source[B, Any]): Flow[A, B, Any] = Flow[A].flatMapConcat(4, inner)
}
