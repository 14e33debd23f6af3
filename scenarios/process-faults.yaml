# peak with hostile peers, clocks and datagrams, for `lab run --mode cluster --random-faults`.
extends: peak.yaml
name: process-faults
warm_up: 30s
network:
  groups: 1200 # A restarted tracker loads the map in a second.
  datagrams: {loss: 0.005, duplication: 0.005, reordering: 0.01, max_delay: 300ms}
  clock_drift: 0.019
catalogue: {titles: 4000}
servers:
  classes:
    # As many slots as in peak. With 300 clusters, servers would be most of a small run's load.
    standard: {clusters: 60, slots: 5000, uplink_mbit: 50000}
viewers:
  sessions: {mean_watch_time: 10m, titles: 3}
  faults: {corrupt_share: 0.005, false_holdings_share: 0.005, false_accusation_share: 0.005}
trackers: {count: 4, shards: 8}
