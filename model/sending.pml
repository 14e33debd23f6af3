/*
 * One link of a client, against trackers that may answer, refuse, redirect or stay silent in any
 * order. The property: since its last acknowledgement, the link has sent at most CAPACITY datagrams
 * beyond its schedule, and none since it has been in an outage. Each NO_* switch removes one rule.
 */
#define CAPACITY 3
#define SPACING_TICKS 4
#define OUTAGE_TICKS 3
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* SendBudget and SendSchedule. The two ages stop at their limits. */
byte tokenCount = CAPACITY;
byte sentAgeTicks;
byte silenceTicks;
bool isPending;
bool isUnanswered;

/* What the property compares. */
byte excessCount;
byte allowedCount = CAPACITY;

inline sendDatagram() {
  excessCount = excessCount + (sentAgeTicks < SPACING_TICKS);
  assert(excessCount <= allowedCount);
  sentAgeTicks = 0;
  isPending = true;
  isUnanswered = true
}

inline addToken() {
  tokenCount = MIN(tokenCount + 1, CAPACITY)
}

active proctype link() {
  do
  :: d_step {
       sentAgeTicks = MIN(sentAgeTicks + 1, SPACING_TICKS);
       silenceTicks = MIN(silenceTicks + isUnanswered, OUTAGE_TICKS)
     }
  :: d_step { sentAgeTicks == SPACING_TICKS -> sendDatagram() }

  /* A repair, an echo, a hint or an urgent retransmission: any of them, at any time. */
  :: d_step {
#ifdef NO_TOKEN
       sendDatagram()
#else
       tokenCount > 0 -> tokenCount--; sendDatagram()
#endif
     }

  /* A timeout. */
  :: d_step {
       isPending ->
       isPending = false;
       if
       :: silenceTicks == OUTAGE_TICKS ->
         allowedCount = excessCount;
#ifndef NO_FORFEIT
         tokenCount = 0
#endif
       :: else
       fi
     }

  /* A follower's hint, a leader's refusal, and an acknowledgement. */
  :: d_step {
       isPending ->
       isPending = false;
#ifdef NO_UNFUNDED_HINT
       addToken()
#endif
     }
  :: d_step {
       isUnanswered ->
       isPending = false; isUnanswered = false; silenceTicks = 0;
#ifdef NO_UNFUNDED_REFUSAL
       addToken()
#endif
     }
  :: d_step {
       isUnanswered ->
       isPending = false; isUnanswered = false; silenceTicks = 0;
       addToken();
       excessCount = 0;
       allowedCount = CAPACITY
     }
  od
}
