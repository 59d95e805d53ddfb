// Messages that hold the number of a card. Each sample's name begins with what is hashed in it.
package shop

final case class CardPay(order: String, card: String)
final case class CardPayment(order: String, payment: CardPay, gift: Gift = Gift("G1"))
final case class Gift(card: String)
final case class MaybePayment(order: String, payment: Option[CardPay])
final case class Payments(order: String, payments: Seq[CardPay])
final case class Wallet(order: String, cards: Map[String, String])
final case class CardPair(order: String, pair: (String, String))
final case class CardNumber(number: String) extends AnyVal
final case class BoxedCard(order: String, means: Option[CardNumber])
final case class MaybeCard(order: String, card: Option[String])
final case class NamedCard(order: String, pan: String) { def card: String = pan }
final case class Masked(order: String, card: String) {
  def key: String = card
  def loud: String = card.toUpperCase
  def receipt: String = s"Paid: $this"
  def reference: String = "R" + order
}
trait HasCard { private val card: String = HashedSamples.Mark; def number: String = card }
final class Member(val order: String) extends HasCard
final class LazyCard(val order: String) { lazy val card: String = HashedSamples.Mark }

object HashedSamples {
  val Mark = "marked-4111"
  private val pay = CardPay("o1", Mark)
  private val lazyCard = new LazyCard("o1")
  lazyCard.card

  val samples: java.util.Map[String, Any] = new java.util.HashMap[String, Any]
  Seq[(String, Any)](
    "card of a case class" -> pay,
    "card within another" -> CardPayment("o1", pay),
    "payment of any content" -> CardPayment("o1", pay),
    "payment.card beside another card" -> CardPayment("o1", pay),
    "payment.card in an option" -> MaybePayment("o1", Some(pay)),
    "payments[].card in a list" -> Payments("o1", List(pay, pay)),
    "payments[].card in a vector" -> Payments("o1", Vector(pay)),
    "payments of any content" -> Payments("o1", List(pay)),
    "cards[].value of a map" -> Wallet("o1", Map("main" -> Mark)),
    "pair._2 of a tuple" -> CardPair("o1", ("first", Mark)),
    "number of a value class" -> BoxedCard("o1", Some(CardNumber(Mark))),
    "means.number of a value class" -> BoxedCard("o1", Some(CardNumber(Mark))),
    "card.value of an option" -> MaybeCard("o1", Some(Mark)),
    "card.get() of an option" -> MaybeCard("o1", Some(Mark)),
    "card that is a method" -> NamedCard("o1", Mark),
    "card with other methods" -> Masked("o1", Mark),
    "card of a trait" -> new Member("o1"),
    "card that is lazy" -> lazyCard,
    "kind.value in ScalaPB" -> com.google.protobuf.struct.Value().withStringValue(Mark),
    "string_value in ScalaPB" -> com.google.protobuf.struct.Value().withStringValue(Mark)
  ).foreach(sample => samples.put(sample._1, sample._2))
}
