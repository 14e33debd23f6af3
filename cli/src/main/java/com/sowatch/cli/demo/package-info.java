/** The demonstration: the main job on real processes, with a corrupt peer and a tracker crash. */
package com.sowatch.cli.demo;
