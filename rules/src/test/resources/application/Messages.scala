// Both Scala 2 and Scala 3 compile this file. `samples` holds the messages that the tests read.
package shop

import com.google.protobuf.DescriptorProtos.FieldOptions
import com.google.protobuf.{Int32Value, UInt32Value, UInt64Value, Value}
import java.time.{DayOfWeek, Instant}
import java.util.Optional
import org.apache.pekko.pattern.StatusReply

final case class ShipmentId(value: String) extends AnyVal
object Units { final case class Grams(count: Long) extends AnyVal }
final case class Truck(plate: String)
final case class Money(value: Long, currency: String)
sealed abstract class Hazard(val value: Int)
case object Flammable extends Hazard(3)
final case class Product(sku: String)

sealed trait Priority
case object High extends Priority
object Priority {
  case object Low extends Priority
  case object attached extends Priority
  case object `on-hold` extends Priority
}
object Mode extends Enumeration {
  val Road, Rail = Value
  val Sea = Value("by sea")
  val Usual = Road
}

final case class Order(
    id: ShipmentId = ShipmentId("S1"),
    parent: Option[ShipmentId] = Some(ShipmentId("S0")),
    weight: Option[Units.Grams] = Some(Units.Grams(5)),
    coupon: Option[String] = Some("C1"),
    truck: Option[Truck] = Some(Truck("T1")),
    fee: Option[Money] = Some(Money(120, "EUR")),
    hazard: Option[Hazard] = Some(Flammable),
    note: Optional[String] = Optional.of("N1"),
    priority: Priority = High,
    mode: Mode.Value = Mode.Rail,
    price: BigDecimal = BigDecimal("10.50"),
    small: BigInt = BigInt(7),
    serial: BigInt = BigInt("18446744073709551615"),
    at: Instant = Instant.ofEpochSecond(2, 500000),
    day: DayOfWeek = DayOfWeek.SUNDAY,
    paid: Boolean = false,
    pallets: Int = 3,
    slot: (Int, Int) = (7, 9),
    parts: List[String] = Nil)

final case class Cargo(
    list: List[String] = List("a", "b"),
    ids: Vector[ShipmentId] = Vector(ShipmentId("S1")),
    weights: Array[Int] = Array(3, 4),
    range: Range = 1 to 2,
    modes: Set[Mode.Value] = Set(Mode.Rail),
    trucks: Seq[Truck] = Seq(Truck("T1"), Truck("T2")),
    spare: Option[List[Option[Truck]]] = Some(List(Some(Truck("T3")), None)),
    byBay: Map[Int, Truck] = Map(7 -> Truck("T4")),
    ofJava: java.util.List[String] = java.util.List.of("j"),
    endless: Seq[Int] = LazyList.from(1),
    later: LazyList[Int] = LazyList(1))

final class Cell[@specialized(Long) A](val content: A)
final case class Shelf(cell: Cell[Long])

final case class Load(pallets: Int) {
  lazy val kg: Int = pallets * 500
  lazy val label: String = if (pallets == 0) null else "L" + pallets
}
final class Parcel(text: String) { lazy val length: Int = text.length }
trait Sealed { private val seal: Int = 1; def sealOf: Int = seal }
final class Crate(val seal: Int) extends Sealed

object Samples {
  private def computed(load: Load): Load = { load.kg; load.label; load }

  val samples: java.util.Map[String, Any] = new java.util.HashMap[String, Any]
  Seq[(String, Any)](
    "full" -> Order(),
    "empty" -> Order(coupon = None, truck = None, note = Optional.empty()),
    "low" -> Order(priority = Priority.Low, mode = Mode.Sea),
    "attached" -> Order(priority = Priority.attached, mode = Mode.Usual),
    "held" -> Order(priority = Priority.`on-hold`),
    "cargo" -> Cargo(),
    "mask" -> com.google.protobuf.FieldMask.newBuilder.addPaths("a").addPaths("b").build,
    "scalaMask" -> com.google.protobuf.field_mask.FieldMask(Seq("a")),
    "struct" -> com.google.protobuf.Struct.newBuilder.putFields("k", Value.newBuilder.setStringValue("s").build).build,
    "file" -> com.google.protobuf.DescriptorProtos.FileDescriptorProto.newBuilder.addWeakDependency(-1).build,
    "shelf" -> Shelf(new Cell(8L)),
    "fresh" -> Load(60),
    "computed" -> computed(Load(60)),
    "zero" -> computed(Load(0)),
    "half" -> { val load = Load(60); load.label; load },
    "parcel" -> { val parcel = new Parcel("abc"); parcel.length; parcel },
    "crate" -> new Crate(2),
    "failed" -> StatusReply.error[String]("no slot"),
    "text" -> Value.newBuilder.setStringValue("s").build,
    "options" -> FieldOptions.newBuilder.setCtype(FieldOptions.CType.CORD).build,
    "unsetField" -> com.google.protobuf.DescriptorProtos.FieldDescriptorProto.getDefaultInstance,
    "newKind" -> com.google.protobuf.Field.newBuilder.setKindValue(99).build,
    "product" -> Product("P1"),
    "uint32" -> UInt32Value.of(0xf0000000),
    "uint64" -> UInt64Value.of(-1L),
    "int32" -> Int32Value.of(-1),
    "scalaText" -> com.google.protobuf.struct.Value().withStringValue("s"),
    "scalaUint" -> com.google.protobuf.wrappers.UInt32Value(0xf0000000),
    "scalaField" -> com.google.protobuf.`type`.Field(jsonName = "j", kind = com.google.protobuf.`type`.Field.Kind.TYPE_BOOL)
  ).foreach(sample => samples.put(sample._1, sample._2))
}
