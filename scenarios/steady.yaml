# The reference workload. Its values are assumptions, not measurements. See docs/lab.md.
name: steady
warm_up: 90s
duration: 12m

network:
  isps: 90
  largest_isp_share: 0.25
  isp_zipf: 1.1
  groups: 6000
  group_size_sigma: 1
  groups_per_metro: 20
  costs: {same_group: 1, same_metro: 3, same_isp: 10, other_isp: 50}
  cost_jitter: 0.2
  round_trips: {same_group: 5ms, same_metro: 10ms, same_isp: 25ms, other_isp: 60ms}
  datagrams: {loss: 0.001}

catalogue:
  titles: 40000
  zipf: 1.0
  classes:
    standard: {share: 1, pieces: {min: 300, max: 1500}, piece_bytes: 2000000, bitrate_mbit: 4}

servers:
  classes:
    standard: {clusters: 300, machines: 10, slots: 1000, uplink_mbit: 10000, in_isp_share: 0.6}
  placement: {everywhere_share: 0.05, clusters_per_title: 10}

viewers:
  count: 2000000
  sessions:
    mean_watch_time: 40m
    random_start_share: 0.3
    seeks_per_hour: 3
    leave_without_notice_share: 0.5
  downlink_mbit: {min: 25, max: 300}
  cache_pieces: 500
  classes:
    no_slots: {share: 0.35, slots: 0, uplink_mbit: 0}
    one_slot: {share: 0.25, slots: 1, uplink_mbit: 10}
    two_slots: {share: 0.20, slots: 2, uplink_mbit: 20}
    three_slots: {share: 0.15, slots: 3, uplink_mbit: 30}
    eight_slots: {share: 0.05, slots: 8, uplink_mbit: 100}
  faults:
    unreachable_share: 0.02
    slow_share: 0.03
    slow_factor: 0.25
    slow_duration: 30s
    slow_period: 5m
    corrupt_share: 0.001
    corrupt_piece_share: 0.5

trackers:
  count: 6
  shards: 12
  round_trip: 30ms
