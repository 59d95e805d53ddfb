# How clients read the cluster

## The problem

A report is late if a client sees it after 10 s, so a client must not lose seconds to a paused monitor.
A slow client must not cost the monitor memory. And an engineer must be able to open the page of a
cluster that demands client certificates.

## One feed, pulled

Reports and gaps share one sequence that is the same on every monitor. The stream, `reports --follow`
and webhooks are all a position in it. Nothing is queued for a reader, and resuming on another monitor
is just asking after the same number. We did not build pushing with a queue for each reader.

The command line polls (400 ms wait, 1.5 s timeout) and does not use the event stream: a paused monitor
keeps its sockets open, so a timeout is needed either way. The JDK client's own timeout ends at the
headers, so ours covers the whole exchange. It probes all monitors at once and takes the first that is current.

Our first plan was to index reports for search in each monitor's heap, rebuilt from the feed. We dropped
it before writing it, since the ledger's RocksDB could hold the indexes. With 1,000,000 four-event reports
in 20 groups on a one-voter ledger, seven group and search queries took 4 to 9 ms each with curl, and three
list pages showed in Chromium in 113 to 207 ms (one run, on a busy 32-core machine).

## Logging a browser in

| Option | Against it |
|---|---|
| Import a certificate and the authority into the browser | Different in every browser, and the authority is then trusted for every site |
| A password or token on the monitors | A second kind of credential, and the browser still distrusts the server |
| A local gateway, `causeline web` (chosen, and the only one built) | The reader needs the command |

The gateway also moves on from a dead monitor, which a page served by one monitor cannot. Its token is
kept in the page's own storage, because a cookie is sent to every port of localhost.

## What real chains changed

The page was first drawn from a made-up report of four events. Screenshots of live ones showed:

- Every arrow repeated `shipment: 41404` and overlapped its neighbours. A value is now written when it changes.
- We labelled a match with no path to the trigger as "not ordered with the trigger". That was wrong: in one
  chain the ack followed the trigger, by an order within one actor that the chain had no need to link.
  The page now says only what the chain shows, "not linked".
- A timeline of five minutes was almost empty on a new cluster. It now starts where the rules do.

## A page that outlives its monitor

Letting the page read from the other monitors would open each to another origin, and on loopback any user can take a dead monitor's port.
So the page only loads an image from each, and goes to the first that has it. The image's address names the cluster, because behind a tunnel
the same ports may be another cluster's.

The first version took 20 s to leave a frozen monitor in the browser test: a screen's own request hung for 15 s, and the poll of `status` waited
behind it. With the two apart, the whole test takes 7 s.

Redrawing in place keeps focus and scrolling, but a new row still moves the others. So a list waits behind a button while one of its rows is in use.
