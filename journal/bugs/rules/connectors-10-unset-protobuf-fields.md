# connectors-10: an unset `optional` protobuf field was read as "" or 0

**Found by** the examination of the clients and connectors, connectors-10, from a lead of the examination of the rule language.

**How it showed.** `Load(driver: null)` missed 10 of 10 unset fields, and `where d != null` gave 10 false reports. An unset message read as its defaults, and every
number that an enum's class lacked read as the same text.

**Cause.** The agent called the getter of Java's generator, which gives a default, and never asked `hasDriver()`.

**Fix.** A field that has such a method is null unless it is set, as it already was for ScalaPB. A proto2 field with a declared default keeps it. The lite runtime has
no schema, so there it is null too. An unknown enum number is unreadable.

**Cost.** One more call for each such field that a rule reads. Rules that tested for `""` or 0 must test for `null`.

**Test.** The rows `unsetField` and `newKind` of `ScalaApplicationTest`, seen failing, and `lab/finds/run connectors-10`.
