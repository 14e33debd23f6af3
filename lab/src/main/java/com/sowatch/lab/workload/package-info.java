/**
 * What a scenario and a seed determine before any system runs: locations, titles, servers, viewers.
 */
package com.sowatch.lab.workload;
