package testapp

import org.apache.pekko.actor.ActorSystem

/** Plays the scenes that use one library. */
object ReleaseApp {
  def main(arguments: Array[String]): Unit = arguments(0) match {
    case "order" | "core" => OrderApp.main(arguments)
    case "calls" => CallsApp.main(arguments)
    case library => Scene.main { () =>
      val shared = new Shared(ActorSystem("release", Scene.config("")))
      library match {
        case "guava" => new GuavaScenes(shared).playAll()
        case "grpc" => new GrpcScenes(shared).playAll(); new GrpcScenes(shared).playFailures()
        case "client" => new PlayClientScenes(shared).playAll()
        case "kafka" => new KafkaClientScenes(shared, System.getProperty("broker")).playAll()
      }
    }
  }
}
