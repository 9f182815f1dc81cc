// The attachments of one single-writer disk: three tokens, each on its own host.
//
// Checked: a write is acknowledged only if its client's memory matches the disk. So two clients never
// write alternately, and none continues after a write of its own or of a predecessor is lost (P7).
//
// Token 0 starts. The others start, force, migrate or restore, from any token. A host can be fenced
// at any time, and can stop cleanly and resume. A successor also resumes after a fence. A source can
// continue after its memory was copied, as it does when libvirt loses a reply.
//
// Assumed: a VM has one migration at a time, and `handover` or `detach --migrated` is run only for a
// source that has not continued since that migration.
//
// variant: WRITE_HANDS_OVER     a successor's write takes the disk
// variant: END_HANDS_OVER       every detach of the owner hands the disk over
// variant: END_PERMITS_RESTORE  every detach of the owner permits a restore
// variant: NO_READ_TEST         a successor's read does not test for a lost owner
// variant: NO_COMMIT_PROBE      a handover does not commit the owner's writes first
// variant: NO_LIVENESS_TEST     a handover does not test the owner's claim
// variant: TEST_BEFORE_PROBE    a handover tests the claim before it commits the owner's writes
// variant: NO_DRAIN             a new owner writes before the other hosts obey the header
// variant: UNCONDITIONAL        a header update ignores changes since the precondition's test
// variant: DETACH_WITHOUT_FLUSH a detach is recorded before the writes are committed
// variant: KEEP_RESERVATION     a resumed attachment writes while it still has its reservation

#define COUNT 3
#define NOBODY 3
#define OUTDATED_VERSION 255

byte owner = NOBODY, successor = NOBODY, saved_token = NOBODY, revision;
bool is_attached;

// A version names its last writer, and alternates between two values for each writer.
byte version, committed_version, memory[COUNT];
bool has_memory[COUNT], is_dirty[COUNT], is_stale[COUNT], is_fenced[COUNT];
bool has_claim[COUNT], is_reserved[COUNT], is_recorded[COUNT];
// The token that has a paused source's current memory.
byte destination[COUNT] = NOBODY;
bool is_migrating[COUNT], has_ended[COUNT];

#define is_live(token) (token != NOBODY && (has_claim[token] || is_reserved[token]))
#define is_paused(token) (destination[token] != NOBODY)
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
  bool is_allowed, is_read_current;

  // attach
  atomic {
    has_claim[self] = !is_fenced[self];
    seen = revision;
    source = owner;
    if
    :: self != 0 && is_attached -> goto migrate
    :: self != 0 && !is_attached && saved_token != NOBODY ->  // --after
       memory[self] = memory[saved_token]; has_memory[self] = has_memory[saved_token]
    :: self != 0 -> is_allowed = true  // --force
    :: true
    fi
  }
  is_allowed = is_allowed || !((is_attached && is_live(source)) || is_live(successor));
  atomic {
    is_allowed && is_unchanged && !is_fenced[self];
    owner = self; successor = NOBODY; is_attached = true; revision++; is_recorded[self] = true;
    saved_token = NOBODY;
    goto announce
  }

migrate:
  is_live(source) && !is_live(successor);
  atomic {
    is_unchanged && !is_fenced[self] && !is_migrating[source] && !is_paused(source);
    successor = self; revision++; seen = revision; is_recorded[self] = true;
    is_migrating[source] = true
  }
  atomic {
    !has_ended[source];
    destination[source] = self; is_migrating[source] = false;
    memory[self] = memory[source]; has_memory[self] = has_memory[source]
  }
  do
  :: d_step { destination[source] == self && !has_ended[source]; destination[source] = NOBODY }
  :: d_step {  // The resumption after a fence.
       is_fenced[self] && is_permitted(self);
       is_fenced[self] = false; is_stale[self] = false; has_claim[self] = true;
       revision = revision + (owner == self)
     }
  :: d_step {  // A read. It can see the writes of a source that has continued.
       !is_stale[self];
       is_read_current = !has_memory[self] || memory[self] == version || destination[source] != self
     }
#ifndef NO_READ_TEST
     d_step { commit_writes(source) }
     is_allowed = is_live(source) || owner == self;
#else
     is_allowed = true;
#endif
     d_step {
       assert(is_read_current || !is_allowed || !is_permitted(self));
       is_read_current = false; is_allowed = false
     }
  :: owner == self && !is_stale[self] -> goto announce
  :: atomic { destination[source] == self -> has_ended[source] = true; break }  // handover
#ifdef WRITE_HANDS_OVER
  :: break
#endif
  od;
#ifdef TEST_BEFORE_PROBE
  is_allowed = is_live(source);
#endif
#ifndef NO_COMMIT_PROBE
  atomic { commit_writes(source) }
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
       !is_stale[self] && !is_paused(self);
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
    has_ended[self] = true;
    if
    :: is_paused(self) && successor != NOBODY -> owner = successor  // --migrated
    :: !is_paused(self) -> is_attached = false; saved_token = self  // --saved
    :: is_attached = false;
#ifdef END_PERMITS_RESTORE
       saved_token = self; memory[self] = OUTDATED_VERSION  // A snapshot of the running VM.
#endif
#ifdef END_HANDS_OVER
    :: is_live(successor) -> owner = successor
#endif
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
