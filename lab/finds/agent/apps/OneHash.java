package app;

/** Pays for one key and releases another, which was made to have the same 64-bit code. */
public class OneHash extends Base {
  public static void main(String[] arguments) {
    start("");
    String paid = "k/a7cc6d1414aecc66" + (char) (0x13c0 ^ 0xc6bd ^ 'a');
    String unpaid = "k/c3b0b5b7221898af" + (CONTROL ? 'b' : 'a');
    var dock = dock();
    dock.tell(new Ack(paid), null);
    dock.tell(new Release(unpaid), null);
    System.out.println("expect\tpaid\t" + unpaid + "\tviolated");
    end(3000);
  }
}
