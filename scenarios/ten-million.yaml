# Five times steady on 30 trackers, with a crowd of 1,000,000 and the loss of a tracker in it.
extends: steady.yaml
name: ten-million
warm_up: 255s
duration: 180s
servers: {classes: {standard: {machines: 50}}}
viewers: {count: 10000000}
trackers: {count: 30, shards: 60, zones: 3}
timeline:
  - {at: 0s, event: publish_title, name: premiere, pieces: 900, piece_bytes: 2000000, bitrate_mbit: 4}
  - {at: 50s, event: join, viewers: 1000000, over: 60s, select: {title: premiere}, piece: 0}
  - {at: 80s, event: kill_tracker, tracker: busiest}
