/** Stores, replicates, ingests and serves map versions. See docs/maps.md. */
package com.sowatch.tracker.map;
