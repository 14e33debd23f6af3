# The busiest tracker is killed and returns with an empty disk; then another is paused.
extends: steady.yaml
name: tracker-failure
timeline:
  - {at: 60s, event: kill_tracker, tracker: busiest}
  - {at: 180s, event: restart_tracker, tracker: previous, disk: empty}
  - {at: 240s, event: pause_tracker, tracker: another, duration: 30s}
