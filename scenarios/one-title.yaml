# One new title draws 1,000,000 viewers at 20,000 a second, with few others watching.
extends: steady.yaml
name: one-title
warm_up: 30s
duration: 3m
viewers: {count: 20000}
timeline:
  - {at: 0s, event: publish_title, name: premiere, pieces: 900, piece_bytes: 2000000, bitrate_mbit: 4}
  - {at: 20s, event: join, viewers: 1000000, over: 50s, select: {title: premiere}, piece: 0}
