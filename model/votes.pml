/*
 * Elections during the change of members from {0, 1, 2} to {0, 2, 3}. Node 3 and any others have
 * the joint entry. Node 2 restarts once, from a disk that has forgotten its terms and votes.
 * Asserts that no term has two leaders. See README.md.
 */
#define NODE_COUNT 4
#define MAX_TERM 2
#define RESTARTED_ID 2
#define ADDED_ID 3
#define NONE_ID 4
#define UNKNOWN_ID 5

#define HAS_VOTE(id, voterId) ((votes[id] >> voterId) & 1)
#define HAS_OLD_QUORUM(id) (HAS_VOTE(id, 0) + HAS_VOTE(id, 1) + HAS_VOTE(id, 2) >= 2)
#define HAS_NEW_QUORUM(id) (HAS_VOTE(id, 0) + HAS_VOTE(id, 2) + HAS_VOTE(id, 3) >= 2)
#define IS_RUNNING(id) (id != RESTARTED_ID || !isRecovering)

byte terms[NODE_COUNT];
byte votedIds[NODE_COUNT] = UNKNOWN_ID;
bool hasJointEntry[NODE_COUNT];
byte votes[NODE_COUNT];           /* A candidate's bit set of voters; otherwise 0. */
byte confirmations[NODE_COUNT];   /* Those who have repeated their vote since its latest one. */
byte leaderCounts[MAX_TERM + 1];
bool isRecovering;

#ifdef NO_CONFIRMATION
#define IS_CONFIRMED(id) true
#else
#define OTHER_VOTES(id) (votes[id] & ~(1 << id))
#define IS_CONFIRMED(id) ((OTHER_VOTES(id) & (OTHER_VOTES(id) - 1)) == 0 || confirmations[id] == OTHER_VOTES(id))
#endif

inline endCandidacy(id) {
  votes[id] = 0;
  confirmations[id] = 0
}

inline adoptTerm(id, term) {
  if
  :: term > terms[id] -> terms[id] = term; votedIds[id] = NONE_ID; endCandidacy(id)
  :: else
  fi
}

/* The request can arrive after any delay, and its response can be lost. */
inline requestVote(id, voterId) {
  votes[id] != 0 && voterId != id && IS_RUNNING(voterId) && (voterId != ADDED_ID || hasJointEntry[id]) ->
  adoptTerm(voterId, terms[id]);
  if
  :: terms[voterId] == terms[id] && votedIds[voterId] == NONE_ID && hasJointEntry[id] >= hasJointEntry[voterId] ->
     votedIds[voterId] = id
  :: else
  fi
}

inline receiveVote(id, voterId) {
  requestVote(id, voterId);
  if
  :: terms[voterId] == terms[id] && votedIds[voterId] == id ->
     confirmations[id] = (HAS_VOTE(id, voterId) -> confirmations[id] | (1 << voterId) : 0);
     votes[id] = votes[id] | (1 << voterId)
  :: else
  fi
}

proctype Node(byte id) {
end:
  do
  :: d_step {
       IS_RUNNING(id) && terms[id] < MAX_TERM ->
       adoptTerm(id, terms[id] + 1);
       votedIds[id] = id;
       votes[id] = 1 << id
     }
  :: d_step { requestVote(id, 0) }
  :: d_step { requestVote(id, 1) }
  :: d_step { requestVote(id, 2) }
  :: d_step { requestVote(id, 3) }
  :: d_step { receiveVote(id, 0) }
  :: d_step { receiveVote(id, 1) }
  :: d_step { receiveVote(id, 2) }
  :: d_step { receiveVote(id, 3) }
  :: d_step {
       HAS_OLD_QUORUM(id) && (!hasJointEntry[id] || HAS_NEW_QUORUM(id)) && IS_CONFIRMED(id) ->
       endCandidacy(id);
       leaderCounts[terms[id]]++;
       assert(leaderCounts[terms[id]] == 1)
     }
  od
}

init {
  byte id;
  atomic {
    for (id : 0 .. NODE_COUNT - 1) {
      if
      :: hasJointEntry[id] = true
      :: id != ADDED_ID
      fi;
      run Node(id)
    }
  }
  d_step {
    isRecovering = true;
    terms[RESTARTED_ID] = 0;
    hasJointEntry[RESTARTED_ID] = false;
    endCandidacy(RESTARTED_ID)
  }
  /* The survey reaches the added node only if another member's log names it. */
  d_step { adoptTerm(RESTARTED_ID, terms[0]) }
  d_step { adoptTerm(RESTARTED_ID, terms[1]) }
  d_step {
    if
    :: hasJointEntry[0] || hasJointEntry[1] -> adoptTerm(RESTARTED_ID, terms[ADDED_ID])
    :: else
    fi;
    votedIds[RESTARTED_ID] = UNKNOWN_ID;
    isRecovering = false
  }
}
