# K1121: A process without the token writes after its lock's holder has closed

- **Found by** a model, as the remainder of [K311](K311-orphan-of-a-former-holder.md).
- **Symptom.** A holder closes its lost lock. Its daemon then writes through a plain name, over the next holder's data.
- **Cause.** Locks are advisory. The same daemon, writing a range that needs no lock, sends the same bytes at the same time.
- **Open.** Refusing both would forbid every plain write on a host that has ever had a lock. The lock's token tells them apart.
- **Test.** An expected failure in `tests/known_bugs/test_lock_attribution.py`.
