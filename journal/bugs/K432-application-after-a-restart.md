# K432: After a restart of its host, an idle application again broke a migration

- **Found by** the third VMs tester, a model. The fix of [K406](K406-idle-application-breaks-a-migration.md) was incomplete.
- **Cause.** The host's own open for a suspended client has no handshake, so it took every client for an unknown program.
- **Fix.** The registry records whether all connections of a process have used `libfencevol`.
- **Cost.** One more flag in the registry's state field. An earlier release reads such a record as stale.
- **Test.** `test_host_remembers_an_application_across_its_restart`.
