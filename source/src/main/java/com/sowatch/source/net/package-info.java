/** Carries exchanges and replies between clients and trackers. */
package com.sowatch.source.net;
