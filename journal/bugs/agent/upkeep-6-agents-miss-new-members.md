# An agent that stayed connected never heard of new monitors

The second examination of the operator's tools found upkeep-6. Five monitors were replaced one by one. The agents of the last then knew only old addresses, and were cut off until their JVMs restarted.

The members came only in a welcome. A monitor now sends them again whenever they change, and the agent moves to its new home as it would after any other move. It is part of agent protocol 3.

`MonitorTest.aConnectedAgentHearsOfANewMonitor` and `SenderTest.followsAChangeOfMembersThoughEveryMonitorThatItKnewGoes` show the two sides.

That left three callers who began from the addresses in the agent's options: a process that is started again, the goodbye for its predecessor, and the sending of a dead JVM's spool file.
All three now also try the latest members. The process names them to the application, which hands them to the next one.
`ShipperTest.aNewProcessKnowsTheMonitorsThatTheLastOneHadLearntOf`, seen failing, shows the first two. A JVM that starts still needs one live address in its options.
