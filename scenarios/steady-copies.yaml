# steady with copies inside ISPs. Viewers fetch 90% of what they play, so they copy under 25% of that.
extends: steady.yaml
name: steady-copies
trackers: {copy_budget_percent: 27}
