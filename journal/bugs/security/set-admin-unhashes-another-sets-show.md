# set-admin-unhashes-another-sets-show: a set's admin took the hash from a field that another set shows

**Found by** a tester.

**How it showed.** The edit was installed with "Untouched: default", and that set's `show order` then had the value in the clear.

**Cause.** `RuleSets.disturbedBy` compared only rules' fingerprints.

**Fix.** It also compares whether each shown path is hashed.

**Tests.** `RuleSetsTest.aHashThatComesOrGoesDisturbsASetThatShowsItsField`, and `lab/finds/run set-admin-unhashes-another-sets-show`.
