# K1190: A primary's invalid reply aborts a host

Found by a model's review of the code. No current primary sends such a reply, but one that did would have aborted every host that uses its shard.

**Cause.** Five checks of invariants tested network input: a grant or a direct reply without a request, a commit of an unsent write, and twice a failed query of a mask.
Nothing tested the size of a read's data.

**Fix.** `ShardClient::is_valid_message` tests each message before any component sees it. The host ends the session, and repeats its requests in the next.

**Test.** `InvalidReply.EndsTheSessionAndNotTheHost`.

**Cost.** One more lookup for each grant.
