# K94: The upgrade from 0.1.0 repeats an old monitor override

Found by the deployment tester, a model.

**How it showed.** A clean upgrade of a cluster in which a monitor had once been forced ended in a rollback.

**Cause.** The converted view had an `epoch_floor` of 0, below the stored generation of that override.

**Fix.** The conversion takes the floor from the generations.

**Cost.** None.

**Test.** `StateFormatTest.OverrideOfVersion2IsNotRepeated`.
