# Trackers whose network devices drop what they cannot send, through a failover and an outage.
extends: steady.yaml
name: send-limit
warm_up: 70s
duration: 190s
network: {groups: 100, isps: 8}
catalogue: {titles: 150}
servers: {classes: {standard: {clusters: 16, machines: 1}}}
viewers: {count: 9000}
protocol_viewer_share: 0.9
trackers: {count: 3, shards: 6, zones: 3, send_limit: 1.55}
timeline:
  - {at: 10s, event: kill_tracker, tracker: 0}
  - {at: 90s, event: partition_tracker, tracker: all, duration: 20s, traffic: clients}
