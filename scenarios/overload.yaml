# Join attempts raise the offered load to three times the admission limit for 2 minutes.
extends: steady.yaml
name: overload
trackers: {admission_limit: 1.25}
timeline:
  - {at: 60s, event: join_storm, duration: 2m, offered_load: 3.75}
