/** The commands that run, secure, observe and change a cluster of trackers. */
package com.sowatch.cli.tracker;
