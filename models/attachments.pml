// The attachments of one single-writer disk: three tokens, each on its own host.
//
// Checked: a write is acknowledged only if its client's memory matches the disk. So two clients never
// write alternately, and none continues after a write of its own or of a predecessor is lost (P7).
//
// Token 0 starts. The others start, force, migrate or restore, from any token. A host can be fenced
// at any time, and can stop cleanly and resume.
//
// variant: NO_COMMIT_PROBE      a handover does not commit the owner's writes first
// variant: NO_LIVENESS_TEST     a handover does not test the owner's claim
// variant: TEST_BEFORE_PROBE    a handover tests the claim before it commits the owner's writes
// variant: NO_DRAIN             a new owner writes before the other hosts obey the header
// variant: UNCONDITIONAL        a header update ignores changes since the precondition's test
// variant: DETACH_WITHOUT_FLUSH a detach is recorded before the writes are committed
// variant: KEEP_RESERVATION     a resumed attachment writes while it still has its reservation

#define COUNT 3
#define NOBODY 3

byte owner = NOBODY, successor = NOBODY, revision;
bool is_attached;

// A version names its last writer, and alternates between two values for each writer.
byte version, committed_version, memory[COUNT];
bool has_memory[COUNT], is_dirty[COUNT], is_stale[COUNT], is_fenced[COUNT], is_paused[COUNT];
bool has_claim[COUNT], is_reserved[COUNT], is_recorded[COUNT];

#define is_live(token) (token != NOBODY && (has_claim[token] || is_reserved[token]))
#define is_permitted(token) (successor == token || (is_attached && owner == token))
#ifdef UNCONDITIONAL
#define is_unchanged true
#else
#define is_unchanged (revision == seen)
#endif

inline commit_writes(token) {
  if
  :: is_dirty[token] -> committed_version = version; is_dirty[token] = false
  :: else
  fi
}

inline announce_change() {
#ifndef NO_DRAIN
  for (other : 0 .. COUNT - 1) {
    d_step {
      if
      :: is_recorded[other] && !is_permitted(other) -> is_stale[other] = true; commit_writes(other)
      :: else
      fi
    }
  }
#endif
  other = 0
}

proctype Token(byte self) {
  byte seen, source, other;
  bool is_allowed;

  // attach
  atomic {
    has_claim[self] = !is_fenced[self];
    seen = revision;
    source = owner;
    if
    :: self != 0 && is_attached -> goto migrate
    :: self != 0 && !is_attached && owner != NOBODY ->  // --after
       memory[self] = memory[owner]; has_memory[self] = has_memory[owner]
    :: self != 0 -> is_allowed = true  // --force
    :: true
    fi
  }
  is_allowed = is_allowed || !((is_attached && is_live(source)) || is_live(successor));
  atomic {
    is_allowed && is_unchanged && !is_fenced[self];
    owner = self; successor = NOBODY; is_attached = true; revision++; is_recorded[self] = true;
    goto announce
  }

migrate:
  is_live(source) && !is_live(successor);
  atomic {
    is_unchanged && !is_fenced[self];
    successor = self; revision++; seen = revision; is_recorded[self] = true
  }
  // The VM's memory moves. The source may still detach, but writes no more.
  atomic {
    is_paused[source] = true; memory[self] = memory[source]; has_memory[self] = has_memory[source]
  }
#ifdef TEST_BEFORE_PROBE
  is_allowed = is_live(source);
#endif
#ifndef NO_COMMIT_PROBE
  d_step { commit_writes(source) }
#endif
#if defined(NO_LIVENESS_TEST)
  is_allowed = true;
#elif !defined(TEST_BEFORE_PROBE)
  is_allowed = is_live(source);
#endif
  atomic {
    !is_fenced[self] && (owner == self || (is_allowed && is_unchanged));
    if
    :: owner != self -> owner = self; successor = NOBODY; is_attached = true; revision++
    :: else
    fi
  }

announce:
  atomic { seen = 0; source = 0; is_allowed = false }
  announce_change();
  do
  :: d_step {  // A write.
       !is_stale[self] && !is_paused[self];
       assert(!has_memory[self] || memory[self] == version);
       version = (committed_version == 2 * self + 1 -> 2 * self + 2 : 2 * self + 1);
       memory[self] = version; has_memory[self] = true; is_dirty[self] = true
     }
  :: d_step { is_dirty[self]; commit_writes(self) }
  :: atomic {  // A clean stop.
       !is_stale[self]; commit_writes(self); is_reserved[self] = true; has_claim[self] = false
     }
     atomic {
       !is_fenced[self] && is_permitted(self);
#ifndef KEEP_RESERVATION
       is_reserved[self] = false;
#endif
       has_claim[self] = true
     }
  :: !is_stale[self] -> break
  od;

  // detach
#ifndef DETACH_WITHOUT_FLUSH
  atomic { commit_writes(self) }
#endif
  atomic {
    !is_fenced[self] && owner == self;
    if
    :: is_live(successor) -> owner = successor
    :: else -> is_attached = false
    fi;
    successor = NOBODY; revision++
  }
  has_claim[self] = false
}

proctype Fence(byte token) {
  d_step {
    is_fenced[token] = true; is_stale[token] = true; has_claim[token] = false;
    if
    :: is_dirty[token] -> version = committed_version; is_dirty[token] = false
    :: else
    fi
  }
}

init {
  byte token;
  atomic {
    for (token : 0 .. COUNT - 1) {
      run Token(token);
      run Fence(token)
    }
  }
}
