// One block of two halves in a parent and a head, just after the switch to that head. A write to
// the parent's first half is still running. Two clients write one half each, and then the extent is
// trimmed twice concurrently: whole, and only this block. The host can crash during the trims.
//
// Checked: no write is lost, and no trim or crash shows the parent's older content.
//
// variant: COPY_OVERWRITES       the copy of the inherited block replaces a block of the head
// variant: COPY_BEFORE_DRAIN     a partial write does not wait for the write to the old head
// variant: FREE_BEFORE_OPAQUE    a trim frees the extent before its opaque flag is committed
// variant: UNMAP_BEFORE_OPAQUE   a small trim relies on an opaque flag that is not committed
// variant: UNMAP_INHERITED       a small trim unmaps a block that the parent has

#define OLD 1
#define EARLIER 2
#define NEW 3

byte parent[2] = OLD, head[2], finished_count;
bool is_drained, is_mapped, is_opaque, is_opaque_committed;
bool writes_first_half;

#define read_half(half, opaque) (is_mapped -> head[half] : (opaque -> 0 : parent[half]))

inline write_half(half) {
#ifndef COPY_BEFORE_DRAIN
  is_drained;
#endif
  d_step { was_mapped = is_mapped; copy[0] = parent[0]; copy[1] = parent[1] }
  d_step {
    if
#ifdef COPY_OVERWRITES
    :: !was_mapped ->
#else
    :: !was_mapped && !is_mapped ->
#endif
       head[0] = copy[0]; head[1] = copy[1]; is_mapped = true
    :: else
    fi
  }
  head[half] = NEW
}

active proctype EarlierWrite() {
  d_step { parent[0] = EARLIER; is_drained = true; finished_count++ }
}

active [2] proctype Client() {
  byte copy[2];
  bool was_mapped;
  if
  :: _pid == 1 -> write_half(1)
  :: _pid == 2 -> write_half(0); writes_first_half = true
  :: _pid == 2
  fi;
  finished_count++
}

active proctype ExtentTrim() {
  d_step {
    finished_count == 3;
    assert(head[1] == NEW && head[0] == (writes_first_half -> NEW : EARLIER));
    finished_count++
  }
  is_opaque = true;
#ifndef FREE_BEFORE_OPAQUE
  is_opaque_committed = true;
#endif
  is_mapped = false;
  is_opaque_committed = true
}

// The head's map pin makes the second branch atomic.
active proctype BlockTrim() {
  finished_count == 4;
  if
  :: is_opaque ->
#ifndef UNMAP_BEFORE_OPAQUE
     is_opaque_committed = true;
#endif
     is_mapped = false
#ifdef UNMAP_INHERITED
  :: d_step { !is_opaque; is_mapped = false }
#else
  :: d_step { !is_opaque; head[0] = 0; head[1] = 0; is_mapped = true }
#endif
  fi
}

// A crash loses the opaque flag unless it is committed.
active proctype Crash() {
  d_step { finished_count == 4; assert(read_half(1, is_opaque_committed) != OLD) }
}
