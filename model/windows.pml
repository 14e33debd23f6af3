/*
 * Two leases that share one slot in a frame of three cells. slots.pml is the same protocol for one
 * cell; this model adds what spans cells: windows that are narrowed and widened by renewals that
 * may be lost, and a leader that knows only the logged windows. Viewers try any ticket that they
 * ever received, at any time, so their clocks do not appear. The property: at no instant does the
 * source honor both leases. Each NO_* switch removes one safety rule.
 */
#define LEASE_TICKS 2

/* Sets of cells. A ticket lasts for the tick of its issue and the next one. */
typedef Lease { byte issued; byte charged; byte logged; byte narrowingTicks; byte newCells; byte oldCells }

Lease leases[2];
byte currentCell = 1;
byte honoredCount;

#ifdef NO_WINDOW_CHECK
#define IS_HONORED(l) ((leases[l].newCells | leases[l].oldCells) != 0)
#else
#define IS_HONORED(l) (((leases[l].newCells | leases[l].oldCells) & currentCell) != 0)
#endif

/* UploadGate.admitTicketed. */
inline checkSlot() {
  honoredCount = IS_HONORED(0) + IS_HONORED(1);
  assert(honoredCount <= 1)
}

/* LeaseLedger.grantLease and widenLease. */
inline widenLease(l, cells) {
  leases[l].issued = leases[l].charged | cells;
  leases[l].charged = leases[l].issued;
#ifdef NO_LOGGED_WIDENING
  leases[l].logged = (leases[l].logged == 0 -> leases[l].issued : leases[l].logged)
#else
  leases[l].logged = leases[l].issued
#endif
}

/* LeaseLedger.narrowLease. */
inline narrowLease(l, cells) {
  leases[l].issued = leases[l].issued & ~cells;
#ifndef NO_NARROWING_WAIT
  leases[l].narrowingTicks = LEASE_TICKS;
#endif
#ifdef NO_WIDE_RECORD
  leases[l].logged = leases[l].issued
#endif
}

inline inheritLease(l) {
  leases[l].issued = leases[l].logged; leases[l].charged = leases[l].logged
}

inline ageLease(l) {
  leases[l].oldCells = leases[l].newCells;
  leases[l].newCells = 0;
  leases[l].narrowingTicks = (leases[l].narrowingTicks > 0 -> leases[l].narrowingTicks - 1 : 0)
}

active [2] proctype lease() {
  byte cell = 1;
  do
  :: d_step { cell = (cell == 4 -> 1 : 2 * cell) }
  :: d_step { (leases[1 - _pid].charged & cell) == 0 -> widenLease(_pid, cell) }
  :: d_step { (leases[_pid].issued & cell) != 0 -> narrowLease(_pid, cell) }

  /* LeaseLedger.completeNarrowing. */
  :: d_step {
       leases[_pid].narrowingTicks == 0 ->
       leases[_pid].charged = leases[_pid].issued;
       leases[_pid].logged = leases[_pid].issued
     }

  /* A list reaches the viewer. */
  :: d_step { leases[_pid].newCells = leases[_pid].newCells | leases[_pid].issued; checkSlot() }
  od
}

active proctype environment() {
  do
  :: d_step { currentCell = (currentCell == 4 -> 1 : 2 * currentCell); checkSlot() }
  :: d_step { ageLease(0); ageLease(1) }
  :: d_step { inheritLease(0); inheritLease(1) }
  od
}
