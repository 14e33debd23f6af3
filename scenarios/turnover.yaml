# Short sessions at constant population: at scale 0.05, 5 million viewers come and go.
extends: steady.yaml
name: turnover
duration: 17m
viewers:
  sessions: {mean_watch_time: 20s}
