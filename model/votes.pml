/*
 * Elections during the change of members from {0, 1, 2} to {0, 2, 3}. Node 3 and any others have
 * the joint entry. Node 2 restarts once, from a disk that has forgotten its terms and votes.
 * Asserts that no term has two leaders. See README.md.
 */
#define NODE_COUNT 4
#define MAX_TERM 2
#define RESTARTED_ID 2
#define ADDED_ID 3

#define HAS_VOTE(id, voterId) ((votes[id] >> voterId) & 1)
#define HAS_OLD_QUORUM(id) (HAS_VOTE(id, 0) + HAS_VOTE(id, 1) + HAS_VOTE(id, 2) >= 2)
#define HAS_NEW_QUORUM(id) (HAS_VOTE(id, 0) + HAS_VOTE(id, 2) + HAS_VOTE(id, 3) >= 2)
#define IS_RUNNING(id) (id != RESTARTED_ID || !isRecovering)

byte terms[NODE_COUNT];
bool hasVoted[NODE_COUNT];
bool hasJointEntry[NODE_COUNT];
byte votes[NODE_COUNT];           /* A candidate's bit set of voters; otherwise 0. */
bool isWindowOpen[NODE_COUNT];    /* The candidate still counts votes: VoteWindow. */
bool predatesRestart[NODE_COUNT]; /* Its window opened before the restart. */
byte leaderCounts[MAX_TERM + 1];
bool isRecovering;

#ifdef NO_VOTE_WINDOW
#define COUNTS_VOTES(id) true
#else
#define COUNTS_VOTES(id) isWindowOpen[id]
#endif

#ifdef NO_SURVEY_DELAY
#define MAY_SURVEY true
#else
#define MAY_SURVEY (!predatesRestart[0] && !predatesRestart[1] && !predatesRestart[3])
#endif

inline closeWindow(id) {
  isWindowOpen[id] = false;
  predatesRestart[id] = false
}

inline adoptTerm(id, term) {
  if
  :: term > terms[id] -> terms[id] = term; hasVoted[id] = false; votes[id] = 0; closeWindow(id)
  :: else
  fi
}

/* The request can arrive after any delay. */
inline requestVote(id, voterId) {
  votes[id] != 0 && IS_RUNNING(voterId) && (voterId != ADDED_ID || hasJointEntry[id]) ->
  adoptTerm(voterId, terms[id]);
  if
  :: terms[voterId] == terms[id] && !hasVoted[voterId] && hasJointEntry[id] >= hasJointEntry[voterId] ->
     hasVoted[voterId] = true;
     votes[id] = votes[id] | (COUNTS_VOTES(id) << voterId)
  :: else
  fi
}

proctype Node(byte id) {
end:
  do
  :: d_step {
       IS_RUNNING(id) && terms[id] < MAX_TERM ->
       adoptTerm(id, terms[id] + 1);
       hasVoted[id] = true;
       votes[id] = 1 << id;
       isWindowOpen[id] = true
     }
  :: d_step { requestVote(id, 0) }
  :: d_step { requestVote(id, 1) }
  :: d_step { requestVote(id, 2) }
  :: d_step { requestVote(id, 3) }
  :: d_step { isWindowOpen[id] -> closeWindow(id) }
  :: d_step {
       HAS_OLD_QUORUM(id) && (!hasJointEntry[id] || HAS_NEW_QUORUM(id)) ->
       votes[id] = 0;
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
    votes[RESTARTED_ID] = 0;
    hasJointEntry[RESTARTED_ID] = false;
    closeWindow(RESTARTED_ID);
    for (id : 0 .. NODE_COUNT - 1) {
      predatesRestart[id] = isWindowOpen[id]
    }
  }
  /* The survey reaches the added node only if another member's log names it. */
  MAY_SURVEY;
  d_step { adoptTerm(RESTARTED_ID, terms[0]) }
  d_step { adoptTerm(RESTARTED_ID, terms[1]) }
  d_step {
    if
    :: hasJointEntry[0] || hasJointEntry[1] -> adoptTerm(RESTARTED_ID, terms[ADDED_ID])
    :: else
    fi;
    hasVoted[RESTARTED_ID] = true;
    isRecovering = false
  }
}
