# K151: A majority of the monitors at new addresses never gets a quorum

Found by the operator tester, a model.

**How it showed.** Two of three monitors were replaced at new addresses, or all were renumbered. They recovered or were forced, and then refused each other.
`force` said that nobody waits, and `config apply` that there is no quorum.

**Cause.** Only a waiting monitor accepts the addresses of its file, and only a quorum changes those of the view.

**Fix.** A monitor that makes a cold start puts the addresses at which it has heard its peers into its view, if the view's would give no majority. Moved monitors
then announce themselves as usual. In every other case the view keeps its addresses, so an outdated file changes nothing.

**Cost.** A surviving monitor must be rebooted with the new file, so that it waits.

**Test.** `test_most_monitors_return_at_new_addresses`, which fails without the fix.
