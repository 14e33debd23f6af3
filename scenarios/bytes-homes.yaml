# bytes with the routers of homes. One machine runs a whole ISP, and 8 cores carry about 60 viewers
# over QUIC, so the ISPs have one size.
extends: bytes.yaml
name: bytes-homes
network:
  isps: 7
  largest_isp_share: 0.143
  isp_zipf: 0
  groups: 21
  reachability:
    {open: 0.10, independent_mapping: 0.72, dependent_mapping: 0.15, udp_blocked: 0.03, failed_pair_share: 0.10}
