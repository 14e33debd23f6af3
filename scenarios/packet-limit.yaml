# Trackers run at 83% of a packet limit, and are cut off from all clients for 10 s.
extends: steady.yaml
name: packet-limit
warm_up: 130s
duration: 160s
network: {groups: 600}
catalogue: {titles: 1500}
servers: {classes: {standard: {clusters: 100, machines: 1}}}
viewers: {count: 30000}
trackers: {packet_limit: 1.2}
timeline:
  - {at: 30s, event: partition_tracker, tracker: all, duration: 10s, traffic: clients}
