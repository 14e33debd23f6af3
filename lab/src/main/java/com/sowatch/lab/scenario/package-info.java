/** The scenario format: records whose components are the YAML keys, and their loader. */
package com.sowatch.lab.scenario;
