# Sets of rules

**Problem.** A cluster had one rule file. In a trial, a second team's `rules apply` removed seven rules and 23 open matches, no earlier text could be had, and every webhook got every report.

**Design.** The engine and the agents know nothing of sets. The monitor that takes an edit compiles all sets together, and the ledger stores the texts beside one list of rules. A rule whose
fingerprint stays keeps its serial, which is how an edit already spared the other rules of a file. So sets add nothing to the path of a message, and agents of 0.5.0 work with them.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Two sets have a rule of one name | Qualify it, as `docks/paid`; or refuse the second | Refuse. The name is in report ids, group ids, gaps, switches, metrics and `--rule`. With a prefix, all of those change when a rule moves from the default set |
| Two sets declare `actor Worker` differently | Rename the kind for each set in the agents' plan; or refuse | Refuse. We first meant to rename. But a declared kind adds to the actors that have that name by class or entity type, and no declaration says just that: `class Worker` takes subclasses, and a path takes children. Exact renaming needs a new plan, which old agents cannot read |
| One set's `hash` covers a field that another set's rule reads | Restart that rule; leave the field plain for it; hash its stored values; or refuse | Refuse unless `--restart-others`. The two wishes, that a hash binds all and that no edit disturbs another set, cannot both hold here. A plain field defeats the hash, and monitors have no key with which to hash what they remember |
| `hash actor` | Compare fingerprints, as for fields | Fingerprints are not enough. While any kind is hashed, agents withhold other actors' ids too, and a change of the id scheme puts hand-offs in doubt for every rule. So any change of it counts as disturbing all |
| Two teams apply at once | One lock for all rules; or check the other sets' versions in the ledger | The check. The loser is compiled again by its monitor, so neither client sees it. Without the check, the later edit would store the definitions that it compiled from the other's old text |
| The default set's versions | Its own count; or the cluster's number | The cluster's. `rules apply` has always printed that, and `revert` must take the number that was printed |
| Old texts | In the rule book; or under keys of their own | Their own keys. The book is rewritten at each switch, and sent to every monitor that does not vote |
| Labels in metrics | On every series of a rule; or one `rule_info` series | One series. A changed label would otherwise end every counter of the rule and begin new ones, and scripts that match whole lines would break |
| Which set gets a report | Stamp the report; or look its rule up when it is posted | Look it up, since gaps and suspects need the same. The gap for a removed rule's open matches comes after the removal, so the book remembers the sets of removed rules |
| The API | `rules?set=NAME`; or `sets/NAME` | The path. A misspelt parameter, or a monitor of 0.5.0, would ignore the set and replace the default rules |

## Checked

Five monitors with TLS took the reference load at 50,000 messages a second, with its 20 rules as the default set. Meanwhile a second set was applied six times, with new kinds, rules and windows,
then reverted and cleared, and two monitors were killed. In that one run, all 620,697 triggers of the default set were checked, and all its 82 violations were reported in time. All 36 gaps named only
the second set's rules. `verify` counts the 11 reports of that set's removed rules as false, since it knows only the installed ones.

A first run had four gaps of the default set, for windows that reached back to before their rules. There an application had run before those rules were installed.

## Not isolated

- Processor time and memory. A costly rule gives way as before, whichever set it is in.
- Credentials. There is one admin role and one reader role.
- A name such as `Done`, which both the application and the framework have, counts as the application's if *any* rule reads a field that the framework's class lacks. Another set's rule can be that one. Read from the code, not tried.

## Wrong guesses

- `rule_info` was first a gauge. The metrics library reserves the ending `_info`, and refused the whole page.
