# Short sessions at constant population: at scale 0.01, over 5 million viewers come and go.
extends: steady.yaml
name: turnover
warm_up: 30s
duration: 21m
viewers:
  sessions: {mean_watch_time: 5s}
servers:
  classes:
    # A viewer that leaves without notice keeps its lease for six times its session.
    standard: {slots: 10000, uplink_mbit: 100000}
