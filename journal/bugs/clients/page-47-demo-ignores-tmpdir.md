# page-47: `demo` ignored `TMPDIR`

**Found by** the test of the web page.

**How it showed.** Its cluster was always in `/tmp`.

**Cause.** The JVM takes no notice of that variable.

**Fix.** `ScratchCluster` does, so `gate` and `bench` do too.

**Test.** `DemoIT`.
