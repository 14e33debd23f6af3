/*
 * Node 2 is replaced while its old process still runs. Nodes 0 and 1 lose power at any time, and
 * then survey each other and the old process. Asserts that neither accepts the old process once the
 * new one takes part. See README.md.
 */

bool isRefusedInMemory[2];
bool isRefusedOnDisk[2];
bool isRecovered[2] = true;

#define isOldAccepted(node) (isRecovered[node] && !isRefusedInMemory[node])

active [2] proctype member() {
  do
  :: atomic { isRefusedInMemory[_pid] -> isRefusedOnDisk[_pid] = true }
  :: atomic { isRefusedInMemory[_pid] = isRefusedOnDisk[_pid]; isRecovered[_pid] = false }
  :: atomic {
       !isRecovered[_pid] ->
       isRefusedInMemory[_pid] = isRefusedInMemory[_pid] || isRefusedInMemory[1 - _pid];
       isRecovered[_pid] = true
     }
  od
}

active proctype replacement() {
  isRefusedInMemory[0] = true;
  isRefusedInMemory[1] = true;
#ifndef NO_STORE_WAIT
  if
  :: atomic { isRefusedInMemory[0] = true; isRefusedOnDisk[0] = true }
  :: atomic { isRefusedInMemory[1] = true; isRefusedOnDisk[1] = true }
  fi;
#endif
#ifndef NO_FINAL_SHARE
  isRefusedInMemory[0] = true;
  isRefusedInMemory[1] = true;
#endif
  assert(!isOldAccepted(0) && !isOldAccepted(1))
}
