# homes with the events of peak.
extends: homes.yaml
name: homes-peak
timeline:
  - {at: 0s, event: publish_title, name: premiere, pieces: 900, piece_bytes: 2000000, bitrate_mbit: 4}
  - {at: 60s, event: join, viewers: 200000, over: 60s, select: {title: premiere}, piece: 0}
  - {at: 60s, event: change_costs, select: {isps: [0]}, factor: {min: 0.5, max: 2}}
  - {at: 60s, event: leave, select: {share: 0.3}, over: 10m, with_notice: false}
  - {at: 90s, event: kill_tracker, tracker: busiest}
  - {at: 210s, event: restart_tracker, tracker: previous, disk: empty}
  - {at: 270s, event: pause_tracker, tracker: another, duration: 30s}
