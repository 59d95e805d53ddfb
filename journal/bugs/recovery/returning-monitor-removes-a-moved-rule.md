# A merge left a moved rule in no set

**Found by** a tester of the operator's tools, on 0.8.0.

**How it showed.** A rule was moved from `payments` to `docks`, a recovery gave that up, and a lost monitor returned. The rule was then in neither set, and only that monitor's log said so.

**Cause.** The merge installed one set at a time, by name. `docks` was refused, since `payments` still had the rule, and then `payments` lost it.

**Fix.** All given-up sets are compiled together and go in as one edit (`SetEdit.alongside`, `Command.BringBack`), or none does and all [wait for a person](../../decisions/what-a-merge-brings-back.md).

**Tests.** `RandomRecoveryTest`, and `lab/finds/run returning-monitor-removes-a-moved-rule`. **Cost.** One contested set keeps the others waiting too.
