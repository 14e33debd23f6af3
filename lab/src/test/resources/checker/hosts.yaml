# Too few server slots and many dead peers, so that transfers must fail across hosts.
extends: small.yaml
name: hosts
warm_up: 10s
duration: 8s
timeline:
  - {at: 0s, event: leave, select: {share: 0.2}}
  - {at: 0s, event: change_servers, slot_factor: 0.007}
