# Four faults of `web`, `monitors init` and `size`

**Found by** someone who wrote none of them, with an unpacked release, five monitors with TLS, and a real OpenID provider. The same trial found no way past sign-in, a set's rights or a revocation.

| How it showed | Cause | Fix |
|---|---|---|
| Through `web`, `changes?waitMs=20000` gave 503 after 12 s, and so did `stream`. An export came as JSON | The gateway gave every read 4 s, and one type | It adds the wait, takes the format's type, and refuses a stream with the cause |
| `monitors init` printed `\u000a` while no monitor listened | It escaped the program's own line breaks | It keeps them |
| At 1,000 messages a second, `size` advised a log of 15 MB, which `monitor` refuses | The forecast knew no least size | It takes the monitor's own limit |
| On overloaded monitors, `size` forecast 13,516 messages a second under a load of 20,000, and exited 0 | It judged the pace by `checkedThrough`, which the overdue gap keeps moving | It also refuses if `lagMs` changes |

`ApiTest` and `ForecastTest` have all but the second.
