# Every kind of router. With one tracker, viewers classify them through its alternate port.
extends: small.yaml
name: routers
warm_up: 12s
duration: 6s
network:
  reachability:
    {open: 0.2, independent_mapping: 0.4, accepting_input: 0.2, dependent_mapping: 0.15, udp_blocked: 0.05}
viewers: {sessions: {seeks_per_hour: 300}}
trackers: {count: 1, shards: 1}
timeline: []
