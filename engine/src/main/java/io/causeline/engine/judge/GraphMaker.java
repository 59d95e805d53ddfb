/** Gives a key an empty graph when it first has a question. */
@FunctionalInterface
public interface GraphMaker {
  Graph make(Coverage coverage, Moment moment);
}
