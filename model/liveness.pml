/*
 * How a leader dates a source's echo, also one of a stamp from an earlier leader. The property: no
 * leader lists a source VALID_TICKS after its last message. Each NO_* switch removes one rule.
 *
 * Two trackers have clocks with unrelated offsets, and tracker 1's changes when it restarts. Tracker
 * 0 leads term 1, either leads term 2, and tracker 1 leads term 3. Every message can
 * be lost, repeated or delayed for any time.
 */
#define VALID_TICKS 2
#define END_TICK 4
#define CLOCK(tracker) (nowTick + offsets[tracker])
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* Absent if term is 0. */
typedef Stamp { byte term; byte tick }

byte nowTick;
byte offsets[2];
byte term = 1;
byte leader;
bool hasRestarted;

/* The source's stamp, as it would have been at tick 0, and the delayed echo of an exchange. */
Stamp held;
Stamp echo;
byte lastSentTick;

/* Tracker 1's request for the leader's clock, the response, and its ClockReading. */
byte requestTick;
Stamp response;
Stamp reading;
byte readingTick;

short datedTick;
short echoAgeTicks;
byte silenceTicks;

/* SessionGuard.findEchoMs, on the leader's clock. */
inline checkListing(sentTick) {
  echoAgeTicks = nowTick + offsets[leader] - sentTick;
  silenceTicks = nowTick - lastSentTick;
  assert(echoAgeTicks >= VALID_TICKS || silenceTicks < VALID_TICKS);
  echoAgeTicks = 0;
  silenceTicks = 0;
  datedTick = 0
}

inline acceptEcho() {
  if
  :: echo.term == term -> checkListing(echo.tick)
#ifdef NO_DATING
  :: echo.term != term -> datedTick = CLOCK(leader); checkListing(datedTick)
#endif
#ifdef NO_TERM_MATCHING
  :: echo.term != term && leader == 1 && reading.term > 0 ->
#else
  :: echo.term != term && leader == 1 && reading.term == echo.term ->
#endif
    datedTick = readingTick - reading.tick + MIN(echo.tick, reading.tick);
    checkListing(datedTick)
  :: else
  fi
}

active proctype system() {
  if :: offsets[0] = 1 :: offsets[0] = 5 fi;
  offsets[1] = 3;
  do
  :: d_step { nowTick < END_TICK -> nowTick++ }

  /* A reply without delay makes the latest echo, and so is the worst case. */
  :: d_step { held.term = term; held.tick = offsets[leader] }

  /* TrackerLink.buildEcho. */
  :: d_step {
       held.term > 0 ->
       echo.term = held.term;
       echo.tick = held.tick + nowTick;
#ifdef NO_HOLD_BOUND
       echo.tick++;
#endif
       lastSentTick = nowTick
     }
  :: atomic { echo.term > 0 -> acceptEcho() }

  /* LeaderClockReader. */
  :: d_step { requestTick = CLOCK(1); response.term = 0; response.tick = 0 }
  :: d_step { requestTick > 0 && response.term == 0 -> response.term = term; response.tick = CLOCK(leader) }
  :: d_step {
       response.term > 0 ->
       reading.term = response.term;
       reading.tick = response.tick;
#ifdef NO_REQUEST_TIME
       readingTick = CLOCK(1)
#else
       readingTick = requestTick
#endif
     }

  :: d_step { term < 3 -> term++; leader = 1 }
  :: d_step { term == 1 -> term++; leader = 0 }

  /* A leader does not survive its restart, so the model elects it again. */
  :: d_step {
       !hasRestarted && term < 3 ->
       hasRestarted = true;
       offsets[1] = 1;
       term = term + leader;
       requestTick = 0; response.term = 0; response.tick = 0;
#ifndef NO_BOOT_CHECK
       reading.term = 0; reading.tick = 0; readingTick = 0
#endif
     }
  od
}
