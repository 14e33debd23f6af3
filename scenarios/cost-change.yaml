# Every cost from, to and inside the largest ISP changes in one update, reordering its metros.
extends: steady.yaml
name: cost-change
timeline:
  - {at: 60s, event: change_costs, select: {isps: [0]}, factor: {min: 0.5, max: 2}}
