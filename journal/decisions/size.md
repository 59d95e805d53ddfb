# Forecasting disks and cores

## The problem

The manual sized an archive at 36 bytes a message, which the simulator takes. Real applications took 69 to 167.

## Options

| Option | Finding |
|---|---|
| A formula from the rate and the rules | The bytes follow records, ids and fields, which no formula knows |
| `archiveBytes` over `archiveSeconds` | The mean of the past, and not the present load |
| The growth of `archiveBytes` | Zero once the archive is full, which is when people ask |
| **That growth, and what was dropped meanwhile** | Chosen. It takes two readings of `status`, and three new counters |

A minute in which a monitor restarted, or checking fell behind or caught up, is refused.

## How close it comes

`size --days 7` watched for 60 s, two minutes after the load began. The truth is the files' sizes and the processes' times over the next 290 s, scaled likewise. Each is one run of five monitors on a very busy machine.

| Load | Figure | Forecast | Truth |
|---|---|---|---|
| Simulator, 10,000 messages a second, 37 bytes each | Archive of each | 44.4 GB | 44.1 GB |
| | Log of each | 55.8 MB | 57.9 MB |
| | Cores in all | 1.00 | 0.89 |
| `demo`, three real JVMs, 331 a second, 338 bytes each | Archive of each | 13.5 GB | 13.7 GB |
| | Log of each | 11.5 MB | 11.3 MB |
| | Cores in all | 0.88 | 0.86 |

## Limits

- No run lasted a week, so the catalogs' highest level is not in these figures.
- The state's growth is not forecast. A rule with a long window grows until that has passed.
- The recommended cores leave half idle with two monitors down. That margin is a choice, and was not measured.
