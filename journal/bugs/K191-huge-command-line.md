# K191: A client's huge command line occupied the host's event loop

- **Found by** a model, from a lead of the testers.
- **Symptom.** Each open by a process with 600,000 arguments took 45 ms, and delayed the reads of another client by as much. 500 opens took 21 s. A second start with 5.8 MB of
  arguments was refused correctly.
- **Cause.** Each open copied and searched all arguments on the event loop.
- **Fix.** The thread that reads them omits repeated arguments, shortens long ones, and after the first 256 keeps only up to 256 options. QEMU has fewer distinct options than that.
- **Cost.** None.
- **Test.** `LoopTest.HugeCommandLineIsReducedToItsProgramAndOptions`.
