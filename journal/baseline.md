# The baseline commit

Later versions are measured against **9368451**.

It is the first commit that was measured doing the whole main job: replicated trackers, publishing, servers, the SDK, `watch`, `cluster up`,
the demo, the crash tests, and a valid load run. Every part existed a few commits earlier, at 6715b39, but a serving thread there read at
most 64 datagrams for each batch, and the same load run collapsed into retransmissions. That was first taken for a slow load generator.

| Measure | Result |
|---|---|
| Demo (at 6715b39) | Exit 0 in 57 s; 0 of 120 pieces late; 81% of bytes from peers; 2 corrupt pieces rejected and refetched |
| Mean viewers, on 3 trackers | 99,678 |
| Late pieces; refused lists; violations | 0 of 2,989,311; 0 of 493,674; 0 |
| `list_p99_ms`; p99.9 | 28; 265 |
| `viewers_per_tracker_core` | 45,003 |

```sh
SOWATCH_JAVA_OPTIONS="-Xms8g -Xmx8g -XX:+AlwaysPreTouch" bin/sowatch lab run scenarios/steady.yaml \
  --mode cluster --scale 0.05 --tracker-count 3 --duration 120 --report steady.json
```

One run each, on an AMD EPYC VM with 8 vCPUs that held the trackers and the generator. Trackers, Raft, fsync and datagrams were real;
transfers and network delay were modelled. At this size most of the trackers' CPU is the fixed cost of Raft batches and of 300 servers'
heartbeats, so the figure per core says little about 2M viewers.

The load run's build was this change applied to an earlier parent, before it was rebased; the commits in between touch no tracker code
that the run measures beyond what `git diff` shows for the SDK and the lab.
