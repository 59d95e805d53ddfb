package testapp

import org.apache.pekko.actor.ActorSystem

/** Plays the scenes that use the libraries that it is given. */
object ReleaseApp {
  def main(arguments: Array[String]): Unit = arguments(0) match {
    case "order" => OrderApp.main(arguments)
    case "calls" => CallsApp.main(arguments)
    case _ => Scene.main { () =>
      val shared = new Shared(ActorSystem("release", Scene.config("")))
      arguments.foreach {
        case "start" => // For a release that the other scenes cannot be linked to.
          scala.util.Try(Class.forName("org.apache.pekko.http.scaladsl.HttpExt"))
          Errand.run(shared.system, "start", () => println("started"))
        case "guava" => new GuavaScenes(shared).playAll()
        case "grpc" => new GrpcScenes(shared).playAll(); new GrpcScenes(shared).playFailures()
        case "client" => new PlayClientScenes(shared).playAll()
        case "cats" => new CatsScenes(shared).playAll()
        case "zio" => new ZioScenes(shared).playAll()
        case "looks" => new LookScenes(shared).playAll()
        case "cats-waits" => new CatsWaits(shared).playAll()
        case "zio-waits" => new ZioWaits(shared).playAll()
        case "blocking" => new BlockingWaits(shared).playAll()
        case "channels" => new ChannelScenes(shared).playAll()
        case "reactor" => new ReactorScenes(shared).playAll()
        case "joins" => new JoinScenes(shared).playAll()
        case "coroutines" => new CoroutineScenes(shared).playAll()
        case "kafka" => new KafkaClientScenes(shared, System.getProperty("broker")).playAll()
      }
    }
  }
}
