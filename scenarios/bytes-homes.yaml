# bytes with the routers of homes.
extends: bytes.yaml
name: bytes-homes
network:
  reachability:
    {open: 0.10, independent_mapping: 0.72, dependent_mapping: 0.15, udp_blocked: 0.03, failed_pair_share: 0.10}
