# homes-zone-12 on six trackers.
extends: homes.yaml
name: homes-zone-6
warm_up: 195s
duration: 450s
trackers: {count: 6, shards: 24, zones: 3}
timeline:
  - {at: 0s, event: publish_title, name: premiere, pieces: 900, piece_bytes: 2000000, bitrate_mbit: 4}
  - {at: 60s, event: join, viewers: 200000, over: 60s, select: {title: premiere}, piece: 0}
  - {at: 60s, event: change_costs, select: {isps: [0]}, factor: {min: 0.5, max: 2}}
  - {at: 60s, event: leave, select: {share: 0.3}, over: 10m, with_notice: false}
  - {at: 90s, event: kill_tracker, tracker: 1}
  - {at: 210s, event: restart_tracker, tracker: 1, disk: empty}
  - {at: 270s, event: pause_tracker, tracker: 2, duration: 30s}
  - {at: 360s, event: kill_tracker, tracker: 0}
  - {at: 360s, event: kill_tracker, tracker: 3}
