# The swarm sizes of every tenth title of steady, with a twelfth of its viewers. For comparing rankings.
extends: steady.yaml
name: title-sample
duration: 8m
catalogue: {titles: 4000}
servers:
  classes:
    standard: {machines: 1}
viewers: {count: 158800}
trackers: {split_hot_titles: false}
