# A key with text before it is refused (cellar-4)

**Found by** the test of an operator's own authority.

**How it showed.** `openssl pkcs12 -nocerts -nodes` writes unencrypted PKCS #8 after some lines of `Bag Attributes`. Python's client used that file. `causeline status` exited with `DerInputStream.getLength(): lengthTag=40, too big`.

**Cause.** `Credentials.privateKey` decodes all lines that have no dashes, and not only those between `BEGIN` and `END`. This was read from the code.

**Fix.** Only the text after the key's own `BEGIN` line is decoded.

**Cost.** None was measured.

**Test.** `RenewedCredentialsTest.textAroundAKeyIsNoPartOfIt`, and `lab/finds/run cellar-4`.
