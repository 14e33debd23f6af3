# One of steady's 12 shards, with its swarm sizes and its part of each server. For tools/benchmark-shard.
extends: steady.yaml
name: shard-sample
duration: 90s
catalogue: {titles: 3333, ranks_per_title: 12}
servers:
  classes:
    standard: {slots: 85}
viewers: {count: 167000}
trackers: {count: 3, shards: 1, split_hot_titles: false}
