package com.sowatch.lab.network;

/**
 * A task with one wake-up time that can change. The wheel cannot cancel, so superseded entries stay
 * in it and are ignored.
 */
abstract class Alarm implements TimerWheel.Task {
  static final long NEVER = Long.MAX_VALUE;

  private long alarmMs = NEVER;

  abstract void onAlarm(long nowMs);

  final void setAlarm(TimerWheel wheel, long timeMs) {
    long newAlarmMs = Math.max(timeMs, wheel.getNowMs());
    if (newAlarmMs != alarmMs) {
      alarmMs = newAlarmMs;
      if (newAlarmMs != NEVER) {
        wheel.schedule(newAlarmMs, this);
      }
    }
  }

  final void cancelAlarm() {
    alarmMs = NEVER;
  }

  final boolean isSetTo(long timeMs) {
    return timeMs == alarmMs;
  }

  @Override
  public final void run(long nowMs) {
    if (isSetTo(nowMs)) {
      alarmMs = NEVER;
      onAlarm(nowMs);
    }
  }
}
