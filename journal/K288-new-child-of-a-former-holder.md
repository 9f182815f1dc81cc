# K288: A former holder's new child writes after the next grant

**Open.**

- **Found by** the third hosts tester, a model.
- **Symptom.** A clean restart took a lock. The holder ignored the loss and ran a new `qemu-io`, whose write replaced the next holder's saved data.
- **Cause.** The rule of K216 marks only the clients that exist at the stop.
- **Why it stays.** Locks are advisory. A holder that has noticed the loss, and starts a program whose writes need no lock, sends the host the same requests. Refusing both would bar
  every later descendant of a process that once lost a lock, which can be a shell or a service manager. No fix was built.
- **Test.** `test_new_child_of_a_former_holder_does_not_write_after_the_next_grant` in `tests/known_bugs/test_lock_attribution.py`, an expected failure.
