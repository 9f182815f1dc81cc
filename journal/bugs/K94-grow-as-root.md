# K94: `target grow` as root was refused

- **Found by** the deployment tester, a model. This entry omits the repeated override.
- **Symptom.** On a packaged installation the documented command failed with "/run/fencevol belongs to user 995".
- **Cause.** The command checked that the runtime directory belongs to the calling user or to root.
- **Fix.** Run by root, it becomes the owner of the data directory, with that user's groups. So it also creates no file that the service cannot open.
- **Cost.** None.
- **Tests.** `tests/cluster/test_service_user.py`.
