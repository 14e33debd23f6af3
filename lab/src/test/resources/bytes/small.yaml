# Every downlink has one rate, so that a transfer has a known minimum time.
extends: ../../../../../scenarios/bytes.yaml
name: small-bytes
warm_up: 10s
duration: 6s
network:
  isps: 2
  largest_isp_share: 0.5
  groups: 4
  reachability: {open: 0.3, independent_mapping: 0.7, failed_pair_share: 0.05}
catalogue:
  titles: 1
  classes:
    standard: {pieces: {min: 60, max: 60}, piece_bytes: 250000, bitrate_mbit: 2}
servers:
  classes:
    standard: {clusters: 1, slots: 20, uplink_mbit: 200, in_isp_share: 1}
viewers:
  count: 16
  downlink_mbit: {min: 10, max: 10}
  faults: {corrupt_share: 0.3, corrupt_piece_share: 1}
trackers: {count: 1, shards: 1}
