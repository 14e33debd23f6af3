package com.sowatch.protocol;

/** What a tracker sends to a client. */
public sealed interface TrackerMessage permits Reply, Notice, Reflection, TitleStatePage {}
