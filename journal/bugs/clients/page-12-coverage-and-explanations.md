# page-12 to page-19: green that was not earned, and explanations that misled

| Find | Fault | Fix |
|---|---|---|
| page-12 | A trigger whose history began in time that was put aside blamed the latest loss of any node, however old | `Suspicion.isOutdated` |
| page-13, 15, 16 | The page worked out green from the present state alone | `GET /api/v1/coverage` gives the times in which some application ran, and those in which a rule was removed. The ledger keeps the latest 256 removals |
| page-14 | An explanation gave only the match's order | `Shortfall` says that a path is no cause, that a value came twice, or how many steps passed |
| page-17 | A search did not look at gaps' keys | `gaps?key=` |
| page-18 | News waited only for a pointer, a focus or a selection | They also wait while the list is scrolled |
| page-19 | Paging, a filter and Back lost the place | Each keeps it |

**A wrong guess.** The first fix of page-12 was in `Key.culprit`, and changed nothing: that path no longer reached it. `OldIncidentTest` still failed, and passed with the second.

**A test replaced.** One demanded no green at all with the fleet off, as [page-4](page-1-what-the-page-got-wrong.md) had left it. Earlier time must now stay green, so it asks that only of the badge.
