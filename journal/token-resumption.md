# A token resumes all of its disks or none

**Problem.** After an automatic fence each attachment resumed if nobody had taken its disk. A second copy of a VM that lacked one disk left that disk to the first copy, and both ran
([K939](bugs/K939-two-copies-of-a-vm.md)). The manual told the operator to run `host fence`.

| Option | Result |
|---|---|
| Let `resume-guests` test every disk of the domain | It covers only libvirt, and not a QEMU with `reconnect-delay`, which never pauses |
| Make all disks stale whenever one is | `attach --force` of one disk, and each step of a handover, would end the others |
| Resume nothing after a fence | Each pause of 1.5 s would fail a host's VMs |
| Decide for the token, but only after a fence or crash | Chosen |

The stored flag `was_fenced` already said that an attachment has yet to resume, and it stays set if the attachment becomes stale instead. So the decision needs no new state in the registry,
and survives a further crash. While one attachment of a token is undecided, the host starts no open and no request of that token, also in pairs that have not fenced it. It does not close
those connections, because that would make a shared disk stale. Once one has failed, the host revokes the others, which frees their disks for the new copy.

A token with one disk skips all of this. For the others, a request costs one lookup in a set that is normally empty, and the host polls the undecided tokens every 10 ms.
