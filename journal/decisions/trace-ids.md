# From a report to its trace

**Need.** A team that has OpenTelemetry starts from a request's trace, and wants its reports, or the reverse.

**Design.** A thread's send gets three more fields: the current trace's id, its span's, and whether it is sampled. They travel as any field does, so
the formats of batches and of the archive are as before. A chain turns them into its event's `trace`, and the ledger indexes reports by it.

| Choice | Instead of | Why |
|---|---|---|
| Only threads' sends | Every event | A request enters the actors there, and the chain leads back to it. An id on each message would be larger than its record |
| Add the fields when a class's reading is planned | A test in the hook | Without that agent no reading has them. `Recorder.root` gained one test of a boolean, whose cost was not measured |
| The API that OpenTelemetry's agent puts in the bootstrap loader | The application's own copy | There is one, under one name, and most applications have none. An SDK with no agent is therefore not seen |
| Span links in the export | Exporting into the request's trace | A chain can have several requests among its roots |

**Limits.** What a stream's source sends, and a crossing's write, carry no ids.

**Evidence.** `lab/services/traced` runs two services beside the real agent, under five monitors with TLS, and kills two of those. Each of six requests then found its own reports,
whose exports linked to it: 6 reports over Artery, and 12 over Kafka. `TraceIdsTest`, `ExportTest` and `LocalLinksIT` cover the parts.
