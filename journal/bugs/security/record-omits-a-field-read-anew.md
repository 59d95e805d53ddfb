# record-omits-a-field-read-anew: the record omitted a field that agents began to read

**Found by** a tester.

**How it showed.** A rule that was off named `Ask.order`. A new rule made agents read it, and neither `audit` nor `rules apply` said so.

**Cause.** `FieldsRead` compared texts, while the agents' plan leaves out the rules that are off.

**Fix.** It lists what is new in the plan, and also what is new in the text. With the plan alone, a set's admin could add a field to a rule that is off, and switch it on, with no entry that names the field.

**Tests.** `FieldsReadTest.aFieldThatOnlyARuleWhichIsOffHadNamedIsNew`, and `lab/finds/run record-omits-a-field-read-anew`.
