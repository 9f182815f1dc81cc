# K118: An export to a dangling link replaced the link

- **Found by** the operator tester, a model.
- **Symptom.** `disk export --overwrite` exited with 0, and the image was not where the link points.
- **Cause.** The command took a link without a destination for a new file.
- **Fix.** It refuses such a link, and a missing path under /dev, with the check that a store's path has.
- **Cost.** None.
- **Test.** `test_export_refuses_a_dangling_link` in `tests/cluster/test_transfer_faults.py`.
