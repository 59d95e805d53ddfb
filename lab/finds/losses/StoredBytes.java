import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

/** Prints the bytes that a ledger's store holds under each kind of key. The store may be in use. */
public final class StoredBytes {
  public static void main(String[] arguments) throws Exception {
    Map<String, Long> byKind = new TreeMap<>();
    try (RocksDB store = RocksDB.openReadOnly(arguments[0]);
        RocksIterator cursor = store.newIterator()) {
      for (cursor.seekToFirst(); cursor.isValid(); cursor.next()) {
        String kind = new String(cursor.key(), StandardCharsets.UTF_8).split("/")[0];
        byKind.merge(kind, (long) cursor.key().length + cursor.value().length, Long::sum);
      }
    }
    byKind.forEach((kind, bytes) -> System.out.println(kind + " " + bytes));
  }
}
