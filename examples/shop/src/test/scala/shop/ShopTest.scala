package shop

import java.net.URI
import java.net.http.{HttpClient, HttpRequest, HttpResponse}
import org.apache.pekko.actor.typed.ActorSystem
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class ShopTest {
  @Test def anOrderShips(): Unit = {
    val shop = ActorSystem(Shop(), "shop")
    try {
      val address = URI.create(s"http://127.0.0.1:${Server.start(0)(shop)}/orders/1")
      val request = HttpRequest.newBuilder(address).POST(HttpRequest.BodyPublishers.noBody()).build()
      assertEquals("shipped 1\n", HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body())
      // The bank takes longer than the warehouse.
      Thread.sleep(500)
    } finally shop.terminate()
  }
}
