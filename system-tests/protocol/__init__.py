"""The tracker protocol, written from docs/protocol.md. It shares no code with the Java programs."""
