# Short sessions at constant population: at scale 0.01, over 5 million viewers come and go.
extends: steady.yaml
name: turnover
warm_up: 30s
duration: 22m
viewers:
  sessions: {mean_watch_time: 5s}
