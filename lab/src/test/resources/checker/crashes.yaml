# SIGKILL of the busiest leader, which returns with an empty disk; then SIGKILL of every tracker.
# A new map precedes both, and peers leave without notice just before each. Viewers join before the
# second, because by then the first corrupt peers have been banned.
extends: small.yaml
name: crashes
warm_up: 12s
duration: 65s
# With small.yaml's share, the last phase has about 5 corrupt transfers, and sometimes none.
viewers:
  faults: {corrupt_share: 0.2}
timeline:
  - {at: 0s, event: change_costs, select: {isps: [0]}, factor: {min: 0.5, max: 2}}
  - {at: 3s, event: change_viewers, select: {class_name: three_slots, share: 0.5}, slots: 1}
  - {at: 4s, event: leave, select: {share: 0.1}}
  - {at: 5s, event: kill_tracker, tracker: busiest}
  - {at: 14s, event: restart_tracker, tracker: previous, disk: empty}
  - {at: 20s, event: join, viewers: 200, over: 8s}
  - {at: 31s, event: leave, select: {share: 0.1}}
  - {at: 32s, event: kill_tracker, tracker: all}
  - {at: 34s, event: restart_viewers, select: {share: 0.1}}
  - {at: 36s, event: restart_tracker, tracker: all}
