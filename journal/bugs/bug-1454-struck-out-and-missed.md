# Bug 1454: members whom the desk had struck out counted as missing

2027-01-10. In force. Fixed. What is left is bug 1508.

**Found** by a tester of the core. Six members with open pages were marked for paper, and all servers waited for them.

**Cause.** A presence whose credential is not in force is dropped, `left` too, so the earlier `here` stayed.

**Fix.** Any final change to a credential ends its presence. Taking `left` from a void code was the other way, but whoever stole that code could then end the new one's presence.

**Tests.** The case of this number, and `members_whose_codes_the_desk_has_replaced_…`. **Left.** A server that restarts between the presence and the change still misses the member.
