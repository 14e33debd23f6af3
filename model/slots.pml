/*
 * The slot budget and lease protocol, for one source and two shards. The property: the leases that
 * viewers may still use never exceed the source's slots. Each NO_* switch removes one safety rule.
 *
 * SLOT_COUNT is 1 or 2. Datagrams are always lost, repeated and late; HAS_FAULTS adds overtaken
 * exchanges, leader changes and source restarts.
 *
 * Time is a global tick that decrements every timer; any number of steps fits between two ticks.
 * A stamp and a lease are each valid in the tick of their issue and in the next one.
 */
#define STAMP_TICKS 2
#ifdef NO_LEASE_WAIT
#define RECLAIM_TICKS STAMP_TICKS
#else
#define RECLAIM_TICKS (STAMP_TICKS + 1)
#endif

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define DECREMENT(timer) timer = (timer > 0 -> timer - 1 : 0)

/* An exchange whose echo is not fresh carries no offer, so its fields are 0. */
typedef Offer { byte echoTicks; byte budget; byte leaseLimit }

/* Absent if stampTicks is 0. A confirmation carries max(budget, charged leases). */
typedef Reply { byte stampTicks; bool isConfirmation; byte usedCount }

/* SlotAllocator.Share and the link's stamp. */
typedef Share {
  byte stampTicks; byte reclaimTicks; byte reservedCount; byte ownedCount; bool isConfirmed
}

/* The logged leases, by age. A lapsed one is unusable, but stays charged for any length of time. */
typedef Leases { byte newCount; byte oldCount; byte lapsedCount }

byte slotCount = SLOT_COUNT;
byte holdTicks;
Share shares[2];

/*
 * The network. Delivery does not consume an exchange, and nothing has to be delivered. A delayed
 * exchange is any earlier one, from this process of the source or from an earlier one.
 */
Offer latest[2];
Offer delayed[2];
bool isDelayedSuperseded[2];
bool isDelayedBelowRecord[2]; /* A later, lower offer has been logged under a higher number. */
Reply replies[2];

/* The shards. A leader's accepted offer is not logged. */
Offer accepted[2];
Leases leases[2];

/* What the property compares. A lowered slotCount binds once the reservations fit in it. */
byte promisedCount = SLOT_COUNT;
byte unchargedCount[2]; /* Usable leases that a leader forgot; 0 unless NO_LEASE_INHERITANCE. */

#define USABLE(s) (leases[s].newCount + leases[s].oldCount + unchargedCount[s])
#define CHARGED(s) (leases[s].newCount + leases[s].oldCount + leases[s].lapsedCount)
#define AVAILABLE(s) MAX(slotCount - shares[1 - s].reservedCount, 0)
#define CAN_OFFER(s, count) (holdTicks == 0 && shares[s].stampTicks > 0 && AVAILABLE(s) >= count)
#define CAN_GRANT(s) (accepted[s].echoTicks > 0 && CHARGED(s) < accepted[s].budget)
#define CAN_RENEW(s) (accepted[s].echoTicks > 0 && CHARGED(s) <= accepted[s].leaseLimit)

inline clearOffer(offer) {
  offer.echoTicks = 0; offer.budget = 0; offer.leaseLimit = 0
}

inline copyOffer(from, to) {
  to.echoTicks = from.echoTicks; to.budget = from.budget; to.leaseLimit = from.leaseLimit
}

inline ageOffer(offer) {
  if
  :: offer.echoTicks > 1 -> offer.echoTicks--
  :: else -> clearOffer(offer)
  fi
}

inline clearReply(s) {
  replies[s].stampTicks = 0; replies[s].isConfirmation = false; replies[s].usedCount = 0
}

inline checkSlots() {
  if
  :: holdTicks == 0 && shares[0].reservedCount + shares[1].reservedCount <= slotCount ->
    promisedCount = slotCount
  :: else
  fi;
  assert(USABLE(0) + USABLE(1) <= promisedCount)
}

/* TrackerClient.sendExchange and SlotAllocator.offerSlots, for any demand. */
inline sendExchange(s, offeredCount) {
#ifdef NO_CONFIRMATION
  shares[s].reservedCount = offeredCount;
#endif
  shares[s].reservedCount = MAX(shares[s].reservedCount, offeredCount);
#ifdef NO_OWNERSHIP_CHECK
  shares[s].ownedCount = shares[s].reservedCount;
#endif
  if
#ifndef NO_OWNERSHIP_HOLD
  :: holdTicks > 0
#endif
  :: else ->
    shares[s].ownedCount = MIN(MAX(AVAILABLE(s), shares[s].ownedCount), shares[s].reservedCount)
  fi;
  clearOffer(latest[s]);
  if
  :: shares[s].stampTicks > 0 ->
    latest[s].echoTicks = shares[s].stampTicks;
    latest[s].budget = offeredCount;
    latest[s].leaseLimit = (holdTicks > 0 -> 0 : MIN(shares[s].ownedCount, slotCount))
  :: else
  fi;
#ifndef NO_REPLY_MATCHING
  clearReply(s)
#endif
}

/* TrackerLink.buildEcho: the echo is advanced by up to the time for which the stamp was held. */
inline advanceEcho(s) {
  shares[s].stampTicks = STAMP_TICKS;
#ifndef NO_RECLAIM_FROM_ECHO
  shares[s].reclaimTicks = RECLAIM_TICKS
#endif
}

/* Shard.applyExchange. The reply leaves only after the commit, so the two are one step. */
inline acceptExchange(s) {
  replies[s].stampTicks = STAMP_TICKS;
  replies[s].isConfirmation = latest[s].echoTicks > 0;
  replies[s].usedCount = 0;
  if
  :: latest[s].echoTicks > 0 ->
    copyOffer(latest[s], accepted[s]);
    replies[s].usedCount = MAX(latest[s].budget, CHARGED(s));
#ifndef NO_LOGGED_REDUCTION
    isDelayedBelowRecord[s] = isDelayedBelowRecord[s] ||
      latest[s].budget < delayed[s].budget || latest[s].leaseLimit < delayed[s].leaseLimit;
#endif
#ifndef NO_SEQUENCE_CHECK
    isDelayedSuperseded[s] = delayed[s].echoTicks > 0
#endif
  :: else
  fi
}

/* TrackerClient.onAcknowledged and ServerAgent.onReply. */
inline receiveReply(s) {
  shares[s].stampTicks = replies[s].stampTicks;
  shares[s].reclaimTicks = RECLAIM_TICKS;
  if
  :: replies[s].isConfirmation ->
    shares[s].reservedCount = replies[s].usedCount;
    shares[s].ownedCount = MIN(shares[s].ownedCount, shares[s].reservedCount);
    shares[s].isConfirmed = holdTicks > 0
  :: else
  fi;
  clearReply(s);
  clearOffer(latest[s]);
  if
  :: shares[0].isConfirmed && shares[1].isConfirmed -> endHold()
  :: else
  fi
}

inline endHold() {
  holdTicks = 0; shares[0].isConfirmed = false; shares[1].isConfirmed = false
}

/*
 * The new leader has the leases and the records, but no offer and no exchange's sequence number. It
 * accepts its predecessor's stamps; liveness.pml shows that it can date them.
 */
inline electLeader(s) {
  clearOffer(accepted[s]);
#ifdef NO_ORDER_CHECK
  isDelayedSuperseded[s] = false;
#else
  isDelayedSuperseded[s] = isDelayedBelowRecord[s];
#endif
#ifdef NO_LEASE_INHERITANCE
  unchargedCount[s] = USABLE(s);
  leases[s].newCount = 0; leases[s].oldCount = 0; leases[s].lapsedCount = 0
#endif
}

inline restartShare(s) {
  shares[s].stampTicks = 0; shares[s].reclaimTicks = 0; shares[s].isConfirmed = false;
  shares[s].reservedCount = 0; shares[s].ownedCount = 0;
  clearOffer(latest[s]);
  clearReply(s)
}

inline advanceClocks(s) {
  DECREMENT(shares[s].stampTicks);
  DECREMENT(shares[s].reclaimTicks);
  if
  :: shares[s].reclaimTicks == 0 -> shares[s].reservedCount = 0; shares[s].ownedCount = 0
  :: else
  fi;
  ageOffer(latest[s]);
  ageOffer(delayed[s]);
  isDelayedSuperseded[s] = isDelayedSuperseded[s] && delayed[s].echoTicks > 0;
  isDelayedBelowRecord[s] = isDelayedBelowRecord[s] && delayed[s].echoTicks > 0;
  if
  :: replies[s].stampTicks > 1 -> replies[s].stampTicks--
  :: else -> clearReply(s)
  fi;
#ifndef NO_STAMP_EXPIRY
  ageOffer(accepted[s]);
#endif
  leases[s].lapsedCount = leases[s].lapsedCount + leases[s].oldCount;
  leases[s].oldCount = leases[s].newCount;
  leases[s].newCount = 0;
  unchargedCount[s] = 0
}

inline renewLease(s, ageCount) {
  ageCount--; leases[s].newCount++; checkSlots()
}

/* One shard, its viewers and the source's link to it. _pid is the shard id. */
active [2] proctype link() {
  do
  :: d_step { sendExchange(_pid, 0) }
  :: d_step { CAN_OFFER(_pid, 1) -> sendExchange(_pid, 1) }
  :: d_step { CAN_OFFER(_pid, 2) -> sendExchange(_pid, 2) }
  :: d_step { shares[_pid].stampTicks > 0 -> advanceEcho(_pid) }
  :: d_step { acceptExchange(_pid) }
  :: d_step { replies[_pid].stampTicks > 0 -> receiveReply(_pid); checkSlots() }

  :: d_step { CAN_GRANT(_pid) -> leases[_pid].newCount++; checkSlots() }
  :: d_step { CAN_RENEW(_pid) && leases[_pid].oldCount > 0 -> renewLease(_pid, leases[_pid].oldCount) }
  :: d_step { CAN_RENEW(_pid) && leases[_pid].lapsedCount > 0 -> renewLease(_pid, leases[_pid].lapsedCount) }

  /* A viewer gives up a lease, or the shard expires a lapsed one. */
  :: d_step { leases[_pid].newCount > 0 -> leases[_pid].newCount-- }
  :: d_step { leases[_pid].oldCount > 0 -> leases[_pid].oldCount-- }
  :: d_step { leases[_pid].lapsedCount > 0 -> leases[_pid].lapsedCount-- }

#ifdef HAS_FAULTS
  /* An offer of nothing can enable no step, so only the other offers are delayed. */
  :: d_step {
       latest[_pid].budget + latest[_pid].leaseLimit > 0 ->
       copyOffer(latest[_pid], delayed[_pid]);
       isDelayedSuperseded[_pid] = false;
       isDelayedBelowRecord[_pid] = false
     }
  :: d_step {
       delayed[_pid].echoTicks > 0 && !isDelayedSuperseded[_pid] ->
       copyOffer(delayed[_pid], accepted[_pid])
     }
  :: d_step { electLeader(_pid) }
#endif
  od
}

active proctype source() {
  do
  :: d_step {
       advanceClocks(0);
       advanceClocks(1);
       if
       :: holdTicks > 1 -> holdTicks--
       :: else -> endHold()
       fi;
       checkSlots()
     }
  :: d_step { slotCount > 1 -> slotCount--; checkSlots() }
#ifdef HAS_FAULTS
  :: d_step {
       restartShare(0);
       restartShare(1);
#ifndef NO_RESTART_HOLD
       holdTicks = RECLAIM_TICKS
#endif
     }
#endif
  od
}
