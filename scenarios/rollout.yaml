# A launch: peers for 5% of the viewers, then for all, then for nobody.
extends: homes.yaml
name: rollout
duration: 4m
timeline:
  - {at: -1h, event: change_peers, rollout_percent: 5}
  - {at: 60s, event: change_peers, rollout_percent: 100}
  - {at: 180s, event: change_peers, enabled: false}
