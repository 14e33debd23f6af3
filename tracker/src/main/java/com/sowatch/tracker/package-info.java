/** The tracker process: datagrams, shards, the control group and the admin API. */
package com.sowatch.tracker;
