# A quarter of homes-peak with its swarm sizes: each title stands for 4 consecutive ranks.
extends: homes-peak.yaml
name: homes-peak-quarter
scale: 0.25
catalogue: {titles: 10000, ranks_per_title: 4}
