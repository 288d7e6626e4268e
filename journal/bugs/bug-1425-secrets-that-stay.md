# Bug 1425: secrets that outlive their round

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** A round's secrets stay if over three nodes are lost, full or keep no copy of the record.

The key is retired only once eight nodes hold the verified record. After a day the alert `SecretOverdue` fires.

**Cause.** Retiring sooner could lose a record that only the secrets can make again.

**Left to try.** None that is safe by itself.

Expected to fail: `bug_1425_*`.
