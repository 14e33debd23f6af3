# Join attempts triple the offered load of trackers that have no fixed admission limit.
# tools/benchmark-overload confines the trackers to few CPUs, so that this saturates them.
extends: steady.yaml
name: join-storm
warm_up: 50s
duration: 60s
trackers: {count: 3, shards: 3}
timeline:
  - {at: 10s, event: join_storm, duration: 40s, offered_load: 3}
