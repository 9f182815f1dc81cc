// One block of one disk with two layers: the creation of a snapshot, and then its deletion, which
// merges the old layer into the head. A client writes throughout, and its host can crash once.
//
// Checked: a published snapshot never changes, a read returns the last write, and a crash keeps
// the last flushed one.
//
// variant: PUBLISH_BEFORE_DRAIN the snapshot is visible before its writes have ended and committed
// variant: SWITCH_BEFORE_COMMIT writes go to the new head before the catalog has it
// variant: FREE_BEFORE_FLUSH    a merge frees the child's block before the copy is committed
// variant: COPY_WITHOUT_PIN     a merge copies a writable head without its exclusive map pin

#define ABSENT 0
#define MAX_VALUE 4

// Indexed by layer: 0 is the old one, and 1 the new head.
byte cached[2], stored[2];
byte catalog_head, open_head, snapshot_value, last_value, flushed_value;
bool is_writing[2], is_published, is_pinned, has_crashed;

#define read_disk(values, head) (head == 1 && values[1] != ABSENT -> values[1] : values[0])

inline flush_cache() {
  stored[0] = cached[0]; stored[1] = cached[1]
}

active proctype Client() {
  byte layer;
  do
  :: atomic { !has_crashed && !is_pinned && last_value < MAX_VALUE; layer = open_head; is_writing[layer] = true }
     d_step { !has_crashed; last_value++; cached[layer] = last_value; is_writing[layer] = false }
  :: d_step { !has_crashed; flush_cache(); flushed_value = last_value }
  :: d_step { !has_crashed && !is_pinned; assert(read_disk(cached, open_head) == last_value) }
  :: d_step { is_published; assert(cached[0] == snapshot_value) }
  od
}

active proctype Crash() {
  d_step {
    has_crashed = true; cached[0] = stored[0]; cached[1] = stored[1];
    assert(read_disk(stored, catalog_head) >= flushed_value)
  }
}

inline pin_maps() {
  d_step { !has_crashed && !is_writing[1]; is_pinned = true }
}

active proctype Maintenance() {
#ifdef SWITCH_BEFORE_COMMIT
  d_step { !has_crashed; open_head = 1 }
#endif
  d_step { !has_crashed; catalog_head = 1 }
  d_step { !has_crashed; open_head = 1 }
#ifndef PUBLISH_BEFORE_DRAIN
  d_step { !has_crashed && !is_writing[0]; flush_cache() }
#endif
  d_step { !has_crashed; is_published = true; snapshot_value = cached[0] }

  d_step { !has_crashed; is_published = false }
#ifndef COPY_WITHOUT_PIN
  pin_maps();
#endif
  d_step { !has_crashed; cached[0] = read_disk(cached, 1) }
#ifdef COPY_WITHOUT_PIN
  pin_maps();
#endif
#ifndef FREE_BEFORE_FLUSH
  d_step { !has_crashed; flush_cache() }
#endif
  d_step { !has_crashed; cached[1] = ABSENT; stored[1] = ABSENT }
  // The parent's extent replaces the child's.
  d_step {
    !has_crashed; cached[1] = cached[0]; stored[1] = stored[0]; cached[0] = ABSENT; stored[0] = ABSENT;
    is_pinned = false
  }
}
