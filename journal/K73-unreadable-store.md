# K73: A store that bad sectors make unusable was never replaced

Found by the store tester, a model. This entry covers only that part of K73.

**Symptom.** With one root damaged and the other unreadable, the target waited, although the manual said that it is resynced.

**Cause and decision.** The wait is right, and the manual was wrong: read errors can end, and no automatic path may overwrite what it could not read (K77). The manual now says that such a
store is read again and never formatted, and that the operator replaces the disk. The tester's script expects the replacement, so it still fails.
