# peak with so few server slots that servers cannot carry everyone.
extends: peak.yaml
name: lean-servers
servers:
  classes:
    standard: {slots: 300}
