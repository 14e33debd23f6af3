package com.sowatch.admin;

import com.sowatch.protocol.Title;

/** A registered title. It never changes. */
public record CatalogueEntry(String name, Title title, String manifestDigest) {}
