# Few, short titles with many bad and departing peers, so that every check has work to do.
name: small
warm_up: 15s
duration: 85s

network:
  isps: 3
  largest_isp_share: 0.5
  isp_zipf: 1
  groups: 12
  group_size_sigma: 1
  groups_per_metro: 2
  costs: {same_group: 1, same_metro: 3, same_isp: 10, other_isp: 50}
  cost_jitter: 0.2
  round_trips: {same_group: 5ms, same_metro: 10ms, same_isp: 25ms, other_isp: 60ms}
  datagrams: {loss: 0.001}

catalogue:
  titles: 8
  zipf: 1.0
  classes:
    standard: {share: 1, pieces: {min: 100, max: 200}, piece_bytes: 2000000, bitrate_mbit: 4}

servers:
  classes:
    standard: {clusters: 3, machines: 1, slots: 300, uplink_mbit: 3000, in_isp_share: 0.6}
  placement: {everywhere_share: 1, clusters_per_title: 3}

viewers:
  count: 500
  sessions:
    mean_watch_time: 5m
    random_start_share: 0.3
    seeks_per_hour: 30
    leave_without_notice_share: 0.5
  downlink_mbit: {min: 25, max: 300}
  cache_pieces: 40
  classes:
    no_slots: {share: 0.35, slots: 0, uplink_mbit: 0}
    one_slot: {share: 0.35, slots: 1, uplink_mbit: 10}
    three_slots: {share: 0.3, slots: 3, uplink_mbit: 30}
  faults: {unreachable_share: 0.02, corrupt_share: 0.05, corrupt_piece_share: 0.5}

trackers: {count: 3, shards: 3, round_trip: 30ms}

timeline:
  - {at: 5s, event: change_costs, select: {isps: [0]}, factor: {min: 0.5, max: 2}}
