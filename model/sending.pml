/*
 * One link of a client, against trackers that may answer, refuse, redirect or stay silent in any
 * order. The property: since its last acknowledgement, the link has sent at most CAPACITY datagrams
 * beyond its schedule and its returns, and none since it has been in an outage. While it holds a
 * time to return, it sends nothing between rounds unless a source is missing. Each NO_* switch
 * removes one rule.
 */
#define CAPACITY 3
#define SPACING_TICKS 4
#define OUTAGE_TICKS 3
#define ROUND_TICKS 2
#define RETURN_TICKS 6
#define RETURN_COUNT 2
#define FREE_COUNT 2
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* SendBudget, SendSchedule and ReturnTimes. The ages stop at their limits. */
byte tokenCount = CAPACITY;
byte sentAgeTicks;
byte roundAgeTicks;
byte silenceTicks;
byte returnCount;
byte freeCount;
bool isPending;
bool isUnanswered;

/* What the property compares. */
byte excessCount;
byte allowedCount = CAPACITY;
byte grantedReturnCount;

#define IS_WAITING (isUnanswered && returnCount > 0 && roundAgeTicks >= ROUND_TICKS)

inline sendDatagram(isSourceMissing) {
  excessCount = excessCount + (sentAgeTicks < SPACING_TICKS);
  assert(excessCount <= allowedCount &&
         (!IS_WAITING || roundAgeTicks == RETURN_TICKS || isSourceMissing));
  if
  :: IS_WAITING ->
    /* A return. The tracker has granted only RETURN_COUNT of them their free attempts. */
#ifndef NO_RETURN_LIMIT
    returnCount--;
#endif
    freeCount = FREE_COUNT;
    allowedCount = allowedCount + (grantedReturnCount > 0) * FREE_COUNT;
    grantedReturnCount = grantedReturnCount - (grantedReturnCount > 0);
    roundAgeTicks = 0
  :: !isUnanswered -> roundAgeTicks = 0
  :: else
  fi;
  sentAgeTicks = 0;
  isPending = true;
  isUnanswered = true
}

inline addToken() {
  tokenCount = MIN(tokenCount + 1, CAPACITY)
}

inline endSilence() {
  isPending = false;
  isUnanswered = false;
  silenceTicks = 0;
  freeCount = 0
}

active proctype link() {
  do
  :: d_step {
       sentAgeTicks = MIN(sentAgeTicks + 1, SPACING_TICKS);
       roundAgeTicks = MIN(roundAgeTicks + 1, RETURN_TICKS);
       silenceTicks = MIN(silenceTicks + isUnanswered, OUTAGE_TICKS)
     }
  :: d_step {
#ifndef NO_SCHEDULED_RETURN
       (!IS_WAITING || roundAgeTicks == RETURN_TICKS) &&
#endif
       sentAgeTicks == SPACING_TICKS -> sendDatagram(false)
     }

  /* An echo, a hint or an urgent retransmission; and a repair, at any time. */
  :: d_step {
#ifndef NO_RETURN_WAIT
       !IS_WAITING &&
#endif
       tokenCount > 0 -> tokenCount--; sendDatagram(false)
     }
  :: d_step {
#ifdef NO_TOKEN
       sendDatagram(true)
#else
       tokenCount > 0 -> tokenCount--; sendDatagram(true)
#endif
     }

  /* A repetition within a return's round. */
  :: d_step {
       freeCount > 0 && roundAgeTicks < ROUND_TICKS ->
#ifndef NO_ATTEMPT_LIMIT
       freeCount--;
#endif
       sendDatagram(false)
     }

  /* A timeout. */
  :: d_step {
       isPending ->
       isPending = false;
       if
       :: silenceTicks == OUTAGE_TICKS ->
         allowedCount = MIN(allowedCount, excessCount + freeCount);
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
       endSilence();
       returnCount = 0;
#ifdef NO_UNFUNDED_REFUSAL
       addToken()
#endif
     }
  :: d_step {
       isUnanswered ->
       endSilence();
       addToken();
       returnCount = RETURN_COUNT;
       grantedReturnCount = RETURN_COUNT;
       excessCount = 0;
       allowedCount = CAPACITY
     }
  od
}
