/** The web gateway, through which browsers reach trackers. */
package com.sowatch.server.web;
