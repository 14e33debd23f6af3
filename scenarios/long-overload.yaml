# A join storm, scarce servers and a dead tracker for longer than holdings are retained. Run it at scale 0.005.
extends: steady.yaml
name: long-overload
duration: 15m
network: {isps: 6, groups: 60, groups_per_metro: 5}
catalogue: {titles: 200}
servers: {classes: {standard: {clusters: 30}}}
viewers: {faults: {corrupt_share: 0.1}}
trackers: {admission_limit: 1.25}
timeline:
  - {at: 10s, event: join_storm, duration: 8m, offered_load: 3.75}
  - {at: 20s, event: change_servers, slot_factor: 0.3}
  - {at: 30s, event: kill_tracker, tracker: busiest}
  - {at: 420s, event: restart_tracker, tracker: previous}
