# Titles of 1 to 12 Mbit/s, short views, several titles in a row, and few upload slots.
extends: steady.yaml
name: mixed-bitrates
duration: 3m
catalogue:
  titles: 6000
  zipf: 0.8
  classes:
    standard: {share: 0.3}
    low: {share: 0.6, pieces: {min: 80, max: 400}, piece_bytes: 2000000, bitrate_mbit: 1}
    high: {share: 0.1, pieces: {min: 900, max: 4500}, piece_bytes: 2000000, bitrate_mbit: 12}
servers:
  classes:
    standard: {machines: 1}
viewers:
  count: 40000
  sessions: {mean_watch_time: 8m, titles: 4, seeks_per_hour: 10}
  classes:
    no_slots: {share: 0.6}
    one_slot: {share: 0.3}
    two_slots: {share: 0.05}
    three_slots: {share: 0.04}
    eight_slots: {share: 0.01}
trackers: {split_hot_titles: false}
