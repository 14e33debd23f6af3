# K27: a large failover expires live sources, and a zone's loss overloads a survivor

Status: open

Found by benchmarks: 172 and 226 live sources expired in failovers of 500,000 viewers, and after a zone's loss with 1M viewers one survivor was at its network's limit, with a list p99 of 14 s.
Expired sources are only absent from lists until their next heartbeat.

It was not reproduced, and no fix was tried. Those runs need 32 vCPUs or many machines. In `sim` with 2,000 viewers, killing or cutting off the leader expired no source, also with only 1.2 times the necessary CPU or packet rate.

**It has no test**, since no small run shows it. `tools/benchmark-failover 401` is the reproduction.
