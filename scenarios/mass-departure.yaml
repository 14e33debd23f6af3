# 30% of peers leave without notice within 10 minutes, on top of normal turnover.
extends: steady.yaml
name: mass-departure
timeline:
  - {at: 60s, event: leave, select: {share: 0.3}, over: 10m, with_notice: false}
