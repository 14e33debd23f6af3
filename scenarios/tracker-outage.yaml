# Every tracker is down for 2 minutes, and every viewer returns at once when they restart.
extends: steady.yaml
name: tracker-outage
duration: 5m
timeline:
  - {at: 40s, event: kill_tracker, tracker: all}
  - {at: 160s, event: restart_tracker, tracker: all}
