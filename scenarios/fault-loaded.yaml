# fault-base with trackers at 70% of their packet limit and of their CPU. `sowatch lab faults` runs each
# schedule until 90 s after its last fault, and also fails it on a lasting overload.
extends: fault-base.yaml
name: fault-loaded
warm_up: 60s
servers:
  classes:
    standard: {slots: 400, uplink_mbit: 4000}
viewers: {count: 500}
trackers: {packet_limit: 1.43, cpu_limit: 1.43}
