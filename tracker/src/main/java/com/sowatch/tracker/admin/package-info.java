/** The routes of the admin API, the metrics and the status page. docs/openapi.yaml lists them. */
package com.sowatch.tracker.admin;
