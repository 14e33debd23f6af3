# history-1: a tracker that clients cannot reach keeps small shards

Status: open

A model testing replication found it: with 80 members a tracker and UDP dropped, the shards had not moved after 30 s, in 2 of 2 runs. With 110 they moved after 4.9 s. By reading, `IsolationDetector` needs 100 members. There is no fix or test yet.
