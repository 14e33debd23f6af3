# Trackers run at 70% of their packet limit. More viewers bring the demand to twice that limit,
# and from 130 s it fits again.
extends: homes.yaml
name: homes-twice-viewers
warm_up: 100s
duration: 200s
network: {groups: 300, isps: 20}
catalogue: {titles: 500}
servers: {classes: {standard: {clusters: 20, machines: 1, slots: 2000, uplink_mbit: 20000}}}
viewers: {count: 10000}
trackers: {count: 3, shards: 3, packet_limit: 1.43}
timeline:
  - {at: 10s, event: join, viewers: 18600, over: 30s}
  - {at: 120s, event: leave, select: {share: 0.65}, over: 10s, with_notice: true}
