# The same with one crowd on one title.
extends: homes-twice-viewers.yaml
name: homes-twice-crowd
timeline:
  - {at: 0s, event: publish_title, name: premiere, pieces: 900, piece_bytes: 2000000, bitrate_mbit: 4}
  - {at: 10s, event: join, viewers: 18600, over: 30s, select: {title: premiere}, piece: 0}
  - {at: 120s, event: leave, select: {title: premiere}, over: 10s, with_notice: true}
