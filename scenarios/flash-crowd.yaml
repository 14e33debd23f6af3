# 200,000 more viewers join a new title within a minute, unannounced.
extends: steady.yaml
name: flash-crowd
timeline:
  - {at: 0s, event: publish_title, name: premiere, pieces: 900, piece_bytes: 2000000, bitrate_mbit: 4}
  - {at: 60s, event: join, viewers: 200000, over: 60s, select: {title: premiere}, piece: 0}
