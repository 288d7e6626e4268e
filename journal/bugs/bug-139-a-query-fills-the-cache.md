# Bug 139: nginx kept the roll once for each query

2027-01-06. In force. Fixed.

**How it showed.** Behind `deploy/nginx.conf`, each of `/v1/roll?1`, `/v1/roll?2` and so on made nginx fetch the roll from the node and keep it, and so did a blob. At full size, some hundred
requests pushed the whole record out of the cache. A tester of the clients suspected it, and a test confirmed it.

**The cause.** The cache's key for the record was the request as it was spelled.

**The fix.** nginx drops the query of the roll and of blobs, and keeps a page of blocks only under the query that clients use.

**Test.** `tests/cases/public-port/bug_139_a_query_is_no_way_round_the_cache.py` fails without the fix.

**The cost, and the limit.** Operators must copy the file again. Each height still begins a page of its own, of about 4 MB, so a stranger can still turn the cache over with those.
The node's limits for each address apply to them, and what is not in the cache comes from the node.
