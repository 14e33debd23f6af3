# Two trackers are down for 2 minutes, so the groups with a replica on both have no quorum.
extends: steady.yaml
name: quorum-loss
duration: 5m
timeline:
  - {at: 40s, event: kill_tracker, tracker: 0}
  - {at: 40s, event: kill_tracker, tracker: 1}
  - {at: 160s, event: restart_tracker, tracker: 0}
  - {at: 160s, event: restart_tracker, tracker: 1}
