/** Plumbing that trackers, servers, the account service and their tools share. */
package com.sowatch.service;
