# A quarter of homes with its swarm sizes: each title stands for 4 consecutive ranks.
extends: homes.yaml
name: homes-quarter
scale: 0.25
catalogue: {titles: 10000, ranks_per_title: 4}
