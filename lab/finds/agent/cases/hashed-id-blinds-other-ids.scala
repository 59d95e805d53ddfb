case class Customer(id: String, name: String)
case class Bill(customer: Customer)
case class Block(customer: Customer)
case class OrderId(id: String) extends AnyVal
case class OrderNumber(number: String) extends AnyVal
case class Pack(order: Option[Any])
case class Load(orders: List[Any])

/** Only a customer's id is hashed. These messages hold no customer. */
object Main extends Case {
  def play(): Unit = flow("unpaid", violated = "paid all-paid") { (k, _) =>
    val order: Any = if (control) OrderNumber(k) else OrderId(k)
    dock() ! Pack(Some(order))
    dock() ! Load(List(order))
  }
}
