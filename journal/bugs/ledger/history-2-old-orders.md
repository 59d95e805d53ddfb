# A monitor that had left the ledger kept its agents

The examination that recorded requests under faults found history-2. One monitor's disk filled, and its agents never got a new rule or `off fleet`.
`Intake` turned agents away only when it was out of touch with its peers, and never asked how old its view was.

Heartbeats now say how far each monitor's view reaches. One that is 3 s behind a live peer gives up its agents, and takes none.

The first idea was to go by the view's own age. That would send all agents away in every outage of the ledger, though the monitors can still store their batches then.

`SingleFaultsTest.agentsLeaveAMonitorThatHasLeftTheLedger` shows it, and the script passes. It costs 8 bytes in a heartbeat.
