// Only Scala 3 compiles this file.
package shop

enum Colour { case Red, Green }
enum Shape(val corners: Int) {
  case Dot extends Shape(0)
  case Box(width: Int) extends Shape(4)
}
final case class Paint(colour: Colour, shape: Shape)

object EnumSamples {
  val samples: java.util.Map[String, Any] =
    java.util.Map.of("paint", Paint(Colour.Green, Shape.Dot), "red", Colour.Red, "box", Shape.Box(1))
}
