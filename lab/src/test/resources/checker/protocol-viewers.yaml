# A crowd, departures, a lost tracker and 20 s without trackers, for comparing the kinds of viewer.
extends: small.yaml
name: protocol-viewers
warm_up: 40s
duration: 140s
catalogue:
  classes:
    standard: {pieces: {min: 300, max: 600}}
servers:
  classes:
    standard: {slots: 1000, uplink_mbit: 10000}
viewers:
  count: 2000
  sessions: {mean_watch_time: 10m, seeks_per_hour: 3}
  cache_pieces: 200
  faults: {slow_share: 0.03, corrupt_share: 0.001}
timeline:
  - {at: 15s, event: join, viewers: 200, over: 20s, select: {title: 0}, piece: 0}
  - {at: 15s, event: leave, select: {share: 0.3}, over: 2m}
  - {at: 30s, event: kill_tracker, tracker: busiest}
  - {at: 50s, event: restart_tracker, tracker: previous}
  - {at: 70s, event: partition_tracker, tracker: all, duration: 20s, traffic: clients}
