# K322: A target exited if it misread the store that it had just formatted

- **Found by** a model, as a lead. A unit test reproduced it with wrong bytes. Reads that fail with an error, which [K245](K245-read-error-during-format.md) covers, caused no exit in 300 seeds.
- **Cause.** The first open of a replacement counted as part of its format, whose errors are final unless they are I/O errors.
- **Fix.** It fails like the open of any existing store, so the target reports the fault, and reads or replaces the store again.
- **Cost.** A target whose disk damages every new store keeps formatting it, instead of exiting.
- **Test.** `StoreReadError.TargetOutlastsAMisreadRightAfterTheFormatOfAReplacement` fails without the fix.
