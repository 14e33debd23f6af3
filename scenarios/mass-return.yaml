# Every viewer returns at once after 60 s: first from a partition, and then from a crash.
extends: steady.yaml
name: mass-return
duration: 6m
timeline:
  - {at: 30s, event: partition_viewers, duration: 60s, from: [trackers]}
  - {at: 170s, event: restart_viewers, over: 1s, duration: 60s}
