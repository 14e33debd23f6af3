# A twentieth of homes with its swarm sizes: each title stands for 20 consecutive ranks. For tuning.
extends: homes.yaml
name: homes-sample
duration: 4m
catalogue: {titles: 2000, ranks_per_title: 20}
servers:
  classes:
    standard: {machines: 1, slots: 500, uplink_mbit: 5000}
viewers: {count: 100000}
trackers: {split_hot_titles: false}
