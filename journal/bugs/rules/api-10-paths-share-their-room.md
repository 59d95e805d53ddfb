# api-10: one set's rule put another's under a gap, by using up a message's 64 KB

**Found by** the test of the API and the commands.

**How it showed.** Manifests of 800 lines held under a rule on `lines[].sku`. Once another set read `lines[].id`, all were unchecked.

**Cause.** `ElementPath` counted its 64 KB from the start of the record.

**Fix.** Each path counts from its own start. Refusing the second set was the other choice, but nobody knows the messages' size when a file is applied.

**Cost.** A record can take 256 KB, which is half of the smallest ring's room for values. So five full paths through one message still crowd each other out, under a gap.

**Test.** `FieldsTest.eachPathThroughACollectionHasRoomOfItsOwn`, seen failing, and `lab/finds/run api-10`.
