# A rule with `[]` used up a collection (admitted-2)

**Found by** the test of the limits that the manual admitted.

**How it showed.** With `Files.newDirectoryStream(d).asScala` the receiver got `Iterator already obtained`, 10 times of 10. A view behind `asJavaCollection` ran twice, so the receiver got other values.

**Cause.** The agent iterated everything but four classes of Scala's, and any wrapper hid those.

**Fix.** `PlainCollections` lists the classes that only store their elements, and all others are unreadable. A wrapper is as plain as what it wraps, and a subclass is plain if it overrides no public method.
Refusing all wrappers would have been simpler, but `Collections.unmodifiableList` is everywhere, also inside protobuf's messages.

**Tests.** `FieldsTest.aCollectionThatIsNotKnownToBePlainIsNeverIterated`, and the next one for what stays readable.

**Cost.** A rule on any other collection gives a gap. The agent opens `java.util` to the boot class path, to see into wrappers.
