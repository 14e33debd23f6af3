# The reference workload's links and viewers, at a size that one machine can carry in real bytes.
# Titles and sessions are shorter, so that swarms are as dense as popular ones. See docs/lab-bytes.md.
extends: steady.yaml
name: bytes
warm_up: 40s
duration: 2m
network:
  isps: 6
  largest_isp_share: 0.3
  isp_zipf: 0.7
  groups: 18
  groups_per_metro: 2
  inter_isp_mbit: 500
catalogue:
  titles: 3
  classes:
    standard: {pieces: {min: 150, max: 200}}
servers:
  classes:
    standard: {clusters: 5, machines: 1, slots: 100, uplink_mbit: 1000}
  placement: {everywhere_share: 0.34, clusters_per_title: 3}
viewers:
  count: 340
  sessions: {mean_watch_time: 15m}
  faults: {slow_period: 2m, corrupt_share: 0.015, false_holdings_share: 0.01}
trackers:
  count: 3
  shards: 3
