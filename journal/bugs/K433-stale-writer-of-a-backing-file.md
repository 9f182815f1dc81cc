# K433: A stale VM can migrate if its written disk has become a backing file

**Not fixed.** The third VMs tester, a model, found it. It is a form of [K419](K419-stale-reader-migrates.md), which has the cause, the attempt and the expected failure.
