# Trackers run at 70% of their packet limit, and join attempts raise the load to three times that limit.
extends: member-overload.yaml
name: join-overload
trackers: {packet_limit: 1.43}
timeline:
  - {at: 10s, event: join_storm, duration: 100s, offered_load: 4.3}
