# steady with home routers, returning devices and mixed bitrates. Titles last 20 to 100 minutes.
extends: steady.yaml
name: homes
network:
  reachability:
    {open: 0.10, independent_mapping: 0.72, dependent_mapping: 0.15, udp_blocked: 0.03, failed_pair_share: 0.10}
catalogue:
  classes:
    standard: {share: 0.55}
    low: {share: 0.30, pieces: {min: 113, max: 562}, piece_bytes: 2000000, bitrate_mbit: 1.5}
    high: {share: 0.15, pieces: {min: 750, max: 3750}, piece_bytes: 2000000, bitrate_mbit: 10}
viewers:
  devices: {per_viewer: 4, earlier_sessions: 20}
