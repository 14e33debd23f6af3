# The small, hostile world to which `sowatch lab faults` adds a random timeline.
extends: steady.yaml
name: fault-base
warm_up: 20s
duration: 150s

network:
  isps: 3
  largest_isp_share: 0.5
  groups: 12
  groups_per_metro: 2
  datagrams: {loss: 0.01, duplication: 0.01, reordering: 0.02, max_delay: 300ms}
  clock_drift: 0.019 # Two clocks differ by almost the 4% that the protocol allows.

catalogue:
  titles: 8
  classes:
    standard: {share: 0.75, pieces: {min: 20, max: 80}}
    high_bitrate: {share: 0.25, pieces: {min: 60, max: 200}, piece_bytes: 2000000, bitrate_mbit: 12}

servers:
  classes:
    standard: {clusters: 4, machines: 1, slots: 120, uplink_mbit: 1200, in_isp_share: 0.5}
  placement: {everywhere_share: 0.25, clusters_per_title: 3}

viewers:
  count: 150
  sessions: {mean_watch_time: 2m, titles: 3, seeks_per_hour: 30}
  cache_pieces: 40
  faults:
    slow_duration: 10s
    slow_period: 30s
    corrupt_share: 0.02
    false_holdings_share: 0.02
    false_accusation_share: 0.02

trackers:
  count: 4
  shards: 3
