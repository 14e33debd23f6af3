# Two retention epochs end while three groups of sources are each silent for just under 5 minutes.
extends: process-faults.yaml
name: epoch-silence
duration: 780s
viewers:
  sessions: {mean_watch_time: 40m}
timeline:
  - {at: 100s, event: pause_viewers, select: {isps: [1, 2]}, duration: 294s}
  - {at: 100s, event: pause_servers, select: {isps: [1, 2]}, duration: 294s}
  - {at: 330s, event: pause_viewers, select: {isps: [3, 4, 5, 6]}, duration: 294s}
  - {at: 330s, event: pause_servers, select: {isps: [3, 4, 5, 6]}, duration: 294s}
  # Each leader has lasted over 330 s, so its successor begins the second epoch.
  - {at: 335s, event: kill_tracker, tracker: all}
  - {at: 336s, event: restart_tracker, tracker: all}
  - {at: 380s, event: kill_tracker, tracker: busiest}
  - {at: 390s, event: restart_tracker, tracker: previous, disk: empty}
  # These were heard in the second epoch. The servers' records say so only if a heartbeat rewrote them.
  - {at: 450s, event: pause_viewers, select: {isps: [0]}, duration: 294s}
  - {at: 450s, event: pause_servers, select: {isps: [0]}, duration: 294s}
  - {at: 500s, event: pause_tracker, tracker: busiest, duration: 10s}
  - {at: 600s, event: kill_tracker, tracker: all}
  - {at: 601s, event: restart_tracker, tracker: all}
  - {at: 720s, event: kill_tracker, tracker: all}
  - {at: 721s, event: restart_tracker, tracker: all}
