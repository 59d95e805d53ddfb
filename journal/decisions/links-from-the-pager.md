# One click from the pager

## The problem

Neither an alert nor a webhook had a link. From a report to its logs, one copied ids and times.

## From an alert to its report

An alert is made from counters, which know only the rule.

| Option | Why |
|---|---|
| A metric with the latest report's id as a label | A new series at each scrape during a flood, and the id is not that of the report that fired anyway |
| A link to the rule's list | Two clicks, and a muted flood fills the list |
| **A link that the page resolves,** to the latest report of the rule that alerts in that way | It goes group by group, so a muted group hides nothing. Opened much later, it shows a later report, whose group is one click away |

The page's address is kept in the ledger, and not in each monitor's options: it changes with no restart, and all monitors agree. Prometheus learns it from the metric `causeline_page`,
by a query in the annotation. As a label of the alert it would have made a new alert whenever another monitor was chosen. With nothing set, each monitor gives its own address, as Prometheus does.

## Templates

Percent-encoding keeps a value in its part of the URL, but that is not enough. Grafana and Kibana keep a query in the URL, inside JSON or the like, and decode it first: a key with a quote would end the string.
The number of layers and their languages cannot be known, so a value with a quote, a backtick or a backslash gives no link. So does `..`, which browsers resolve even when it is encoded.

`{name}` was chosen over `${name}`, which a shell eats. The braces of JSON and LogQL never enclose a bare word. `%7Bname%7D` counts too, since an address bar writes it so.

**Tests.** `LinksTest`, `alerts.test.yml`, `web/test/page.test.js`, and `page-leads-to-no-deploy` with a real Prometheus.
