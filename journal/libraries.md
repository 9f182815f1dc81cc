# Three libraries that a review proposed

The review of 328edd5 proposed each in place of our own code. All three were rejected by reading; none was built.

| Library | In place of | Why it is not used |
|---|---|---|
| protobuf | `codec.h`, for new control messages and the monitors' state | Stored states of three releases and the data path keep `codec.h`, so it would be a second codec, with a conversion for each type that both use. It skips unknown fields silently, whereas a node must refuse a view whose rules it does not know ([rolling-upgrades](rolling-upgrades.md)). The cost is one frozen struct for each stored version |
| c-ares | `getaddrinfo()` on a thread, in `NameResolver` | It bypasses NSS, so a name from LDAP, `myhostname` or `libvirt` would resolve for `ssh` but not for a node. The 60 lines that exist are mostly the cache, which would remain |
| libsmartcols | `print_table()` | That function has 15 lines. Its widths count bytes, but fmt pads by display width, so a column with non-ASCII text is only wider than needed |

The review also listed five checksummed state files. They share `compute_crc32c()`, but not their layouts, which released formats fix.
`locks --json` keeps its keys `callback_count` and `callbacks_per_second`, which release 0.2.0 documents; the code says "recall".
