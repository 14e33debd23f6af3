# The baseline commit

Later versions are measured against **9368451**.

It is the first commit that was measured doing the whole main job: replicated trackers, publishing, servers, the SDK, `watch`, `cluster up`,
the demo, the crash tests, and a valid load run. Every part existed a few commits earlier, at 6715b39, but a serving thread there read at
most 64 datagrams for each batch, and the same load run collapsed into retransmissions. That was first taken for a slow load generator.

| Measure | Result |
|---|---|
| Demo | Exit 0 in 58 s; 0 of 120 pieces late; 79% of bytes from peers; 2 corrupt pieces rejected and refetched |
| Mean viewers, on 3 trackers | 99,678 |
| Late pieces; refused lists; violations | 0 of 2,988,308; 0 of 494,626; 0 |
| `list_p99_ms`; p99.9 | 26; 265 |
| `viewers_per_tracker_core` | 51,669 (45,003 on another VM, with a build a few commits older) |

```sh
SOWATCH_JAVA_OPTIONS="-Xms8g -Xmx8g -XX:+AlwaysPreTouch" bin/sowatch lab run scenarios/steady.yaml \
  --mode cluster --scale 0.05 --tracker-count 3 --duration 120 --report steady.json
```

One run each, on an AMD EPYC VM with 8 vCPUs that held the trackers and the generator. Trackers, Raft, fsync and datagrams were real;
transfers and network delay were modelled. At this size the fixed cost of 12 Raft groups weighs heavily; [performance.md](../docs/performance.md)
has this commit at 500,000 viewers.
