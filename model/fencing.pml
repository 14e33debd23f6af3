/*
 * One Raft group of nodes 0, 1 and 2, in which node 2 is fenced and added again while replicas
 * restart from old disks. The property: no committed entry is ever replaced. Each NO_* switch
 * removes one safety rule.
 *
 * A dead, paused or isolated node is one that takes part in no step. An election, a survey and the
 * transfer of a log are each one step.
 */
#ifndef MAX_LENGTH
#define MAX_LENGTH 4
#endif
#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 1
#endif

/* The voters as of an entry. JOINT is the first half of a change between ALL and FENCED. */
#define ALL 0
#define JOINT 1
#define FENCED 2
#define SINGLE 3

#define SURVEYING 0
#define CATCHING_UP 1
#define FOLLOWER 2
#define LEADER 3

/* An entry is 4 * term + voters. Index 0 holds the founders. */
typedef Node {
  byte entries[MAX_LENGTH + 1]; byte lastIndex; byte term; byte role;
  bool isDiskCurrent;                           /* WatermarkGuard */
  byte minLogId;                                /* RecoveryRule.Bounds */
  byte matchIndexes[3]; byte commitIndex        /* of a leader */
}

Node nodes[3];
byte committedEntries[MAX_LENGTH + 1];
byte restartCount;
byte lostDiskSet;
hidden byte i, bestId, maxTerm, memberSet, ackSet;

#define CONTAINS(set, id) (((set) >> (id)) & 1)
#define LAST_ENTRY(id) nodes[id].entries[nodes[id].lastIndex]
#define VOTERS(id) (LAST_ENTRY(id) % 4)
#define LOG_ID(id) (LAST_ENTRY(id) / 4 * 8 + nodes[id].lastIndex)
#define IS_QUORUM(set, voters) \
  ((voters) == ALL -> ((set) == 3 || (set) >= 5) : \
    ((voters) == SINGLE -> CONTAINS(set, 1) : ((set) & 3) == 3))

/* MemberState.memberIds. A FENCED entry proves that the JOINT entry before it has committed. */
#ifdef NO_COMMIT_PROOF
#define MEMBERS(id) (VOTERS(id) == ALL -> 7 : 3)
#else
#define MEMBERS(id) (VOTERS(id) <= JOINT -> 7 : (VOTERS(id) == FENCED -> 3 : 2))
#endif

/* RecoveryGate.isVoteAllowed, and Raft's own test. */
#define GRANTS_VOTE(id, candidateId) \
  (nodes[id].role != SURVEYING && nodes[id].term <= nodes[candidateId].term \
    && LOG_ID(candidateId) >= LOG_ID(id) && LOG_ID(candidateId) >= nodes[id].minLogId)

inline adoptTerm(id, newTerm) {
  nodes[id].term = newTerm;
  nodes[id].role = (nodes[id].role == LEADER -> FOLLOWER : nodes[id].role);
  nodes[id].commitIndex = 0;
  for (i : 0 .. 2) { nodes[id].matchIndexes[i] = 0 }
}

inline finishRecovery(id) {
  if
  :: nodes[id].role == CATCHING_UP && LOG_ID(id) >= nodes[id].minLogId ->
    nodes[id].role = FOLLOWER; nodes[id].minLogId = 0; nodes[id].isDiskCurrent = true;
    lostDiskSet = lostDiskSet & ~(1 << id)
  :: else
  fi
}

/* Commits the leader's last entry if the voters that it names have acknowledged it. */
inline advanceCommit(id) {
  ackSet = 1 << id;
  for (i : 0 .. 2) {
    ackSet = ackSet | ((nodes[id].matchIndexes[i] == nodes[id].lastIndex) << i)
  }
  if
  :: LAST_ENTRY(id) / 4 == nodes[id].term && IS_QUORUM(ackSet, VOTERS(id)) ->
    nodes[id].commitIndex = nodes[id].lastIndex;
    for (i : 1 .. nodes[id].lastIndex) {
      assert(committedEntries[i] == 0 || committedEntries[i] == nodes[id].entries[i]);
      committedEntries[i] = nodes[id].entries[i]
    }
  :: else
  fi
}

inline appendEntry(id, voters) {
  nodes[id].entries[nodes[id].lastIndex + 1] = 4 * nodes[id].term + voters;
  nodes[id].lastIndex++;
  advanceCommit(id)
}

inline runElection(id, voterId) {
  adoptTerm(id, nodes[id].term + 1);
  adoptTerm(voterId, nodes[id].term);
  nodes[id].role = LEADER
}

inline replicateLog(id, followerId) {
  adoptTerm(followerId, nodes[id].term);
  for (i : 1 .. MAX_LENGTH) { nodes[followerId].entries[i] = nodes[id].entries[i] }
  nodes[followerId].lastIndex = nodes[id].lastIndex;
  nodes[id].matchIndexes[followerId] = nodes[id].lastIndex;
  finishRecovery(followerId);
  advanceCommit(id)
}

/* RecoveryRule.evaluateStates, on the terms of answerSet and the logs of logSet. */
inline surveyMembers(id, answerSet, logSet) {
  bestId = id;
  maxTerm = 0;
  for (i : 0 .. 2) {
    bestId = (CONTAINS(logSet, i) && LOG_ID(i) > LOG_ID(bestId) -> i : bestId);
    maxTerm = (CONTAINS(answerSet, i) && nodes[i].term > maxTerm -> nodes[i].term : maxTerm)
  }
  memberSet = MEMBERS(bestId);
  if
#ifdef NO_FULL_SURVEY
  :: IS_QUORUM(answerSet, VOTERS(bestId)) ->
#else
  :: (memberSet & ~answerSet) == 0 || (nodes[id].isDiskCurrent && memberSet == 7) ->
#endif
#ifndef NO_TERM_BOUND
    nodes[id].term = maxTerm;
#endif
#ifndef NO_LOG_BOUND
    for (i : 0 .. 2) {
      nodes[id].minLogId =
        (CONTAINS(memberSet, i) && CONTAINS(logSet, i) && LOG_ID(i) > nodes[id].minLogId
          -> LOG_ID(i) : nodes[id].minLogId)
    }
#endif
    nodes[id].role = CATCHING_UP;
    finishRecovery(id)
  :: else
  fi
}

#define CAN_ELECT(id, voterId) \
  (nodes[id].role == FOLLOWER && nodes[id].term < MAX_TERM && CONTAINS(MEMBERS(id), id) \
    && GRANTS_VOTE(voterId, id) && IS_QUORUM((1 << id) | (1 << voterId), VOTERS(id)))
#define CAN_REPLICATE(id, followerId) \
  (nodes[id].role == LEADER && nodes[followerId].role != SURVEYING \
    && nodes[followerId].term <= nodes[id].term && LAST_ENTRY(id) / 4 == nodes[id].term)
#define CAN_APPEND (nodes[_pid].role == LEADER && nodes[_pid].lastIndex < MAX_LENGTH)
#define HAS_COMMITTED (nodes[_pid].commitIndex == nodes[_pid].lastIndex && nodes[_pid].commitIndex > 0)
/* RecoveryRule.findConfirmedMemberIds */
#define NAMES_TWO_VOTERS(id) (VOTERS(id) == FENCED)
#ifdef NO_CONFIRMED_MEMBERS
#define IS_FENCING_CONFIRMED true
#else
#define IS_FENCING_CONFIRMED \
  ((NAMES_TWO_VOTERS(0) && NAMES_TWO_VOTERS(1)) \
    || (NAMES_TWO_VOTERS(0) && nodes[0].role >= FOLLOWER) \
    || (NAMES_TWO_VOTERS(1) && nodes[1].role >= FOLLOWER))
#endif
#define WITHOUT(id) (7 & ~(1 << (id)))
#define NEXT_ID ((_pid + 1) % 3)
#define PREVIOUS_ID ((_pid + 2) % 3)

active [3] proctype Replica() {
  d_step { nodes[_pid].role = FOLLOWER; nodes[_pid].isDiskCurrent = true }
end:
  do
  :: d_step { CAN_ELECT(_pid, NEXT_ID) -> runElection(_pid, NEXT_ID) }
  :: d_step { CAN_ELECT(_pid, PREVIOUS_ID) -> runElection(_pid, PREVIOUS_ID) }
  :: d_step { CAN_REPLICATE(_pid, NEXT_ID) -> replicateLog(_pid, NEXT_ID) }
  :: d_step { CAN_REPLICATE(_pid, PREVIOUS_ID) -> replicateLog(_pid, PREVIOUS_ID) }
  :: d_step { CAN_APPEND -> appendEntry(_pid, VOTERS(_pid)) }

  /* VoterPlanner and JRaft's joint consensus. */
  :: d_step {
    CAN_APPEND && HAS_COMMITTED && _pid != 2 && (VOTERS(_pid) == ALL || VOTERS(_pid) == FENCED) ->
    appendEntry(_pid, JOINT)
  }
  :: d_step { CAN_APPEND && HAS_COMMITTED && VOTERS(_pid) == JOINT -> appendEntry(_pid, ALL) }
#ifdef NO_JOINT_COMMIT
  :: d_step { CAN_APPEND && VOTERS(_pid) == JOINT -> appendEntry(_pid, FENCED) }
#else
  :: d_step { CAN_APPEND && HAS_COMMITTED && VOTERS(_pid) == JOINT -> appendEntry(_pid, FENCED) }
#endif
#ifdef NO_SECOND_VOTER
  :: d_step { CAN_APPEND && HAS_COMMITTED && VOTERS(_pid) == FENCED -> appendEntry(_pid, SINGLE) }
#endif

  /* A restart. The disk may be any older state, unless another lost disk has not yet recovered. */
  :: atomic {
    restartCount < MAX_RESTART_COUNT ->
    d_step {
      restartCount++;
      adoptTerm(_pid, nodes[_pid].term);
      nodes[_pid].role = SURVEYING;
      nodes[_pid].minLogId = 0
    }
    do
    :: (lostDiskSet & ~(1 << _pid)) == 0 && nodes[_pid].term > LAST_ENTRY(_pid) / 4 ->
      lostDiskSet = 1 << _pid; nodes[_pid].term--
    :: (lostDiskSet & ~(1 << _pid)) == 0 && nodes[_pid].lastIndex > 0 ->
      lostDiskSet = 1 << _pid; LAST_ENTRY(_pid) = 0; nodes[_pid].lastIndex--
    :: break
    od;
    /* The watermark shows an old disk. A reboot deletes the watermark. */
    if
#ifndef NO_WATERMARK
    :: !CONTAINS(lostDiskSet, _pid)
#else
    :: true
#endif
    :: nodes[_pid].isDiskCurrent = false
    fi
  }
  :: d_step { nodes[_pid].role == SURVEYING -> surveyMembers(_pid, 7, 7) }
  :: d_step { nodes[_pid].role == SURVEYING -> surveyMembers(_pid, WITHOUT(NEXT_ID), WITHOUT(NEXT_ID)) }
  :: d_step { nodes[_pid].role == SURVEYING -> surveyMembers(_pid, WITHOUT(PREVIOUS_ID), WITHOUT(PREVIOUS_ID)) }

  /* LostHistoryFilter, which here may take any log of node 2 for a lost history. */
  :: d_step { nodes[_pid].role == SURVEYING && _pid != 2 && IS_FENCING_CONFIRMED -> surveyMembers(_pid, 7, 3) }
  od
}
