# The recovery without a backup suspended the token `admin`

**Found by** a model-made regression script that follows the manual: start the parent with empty disks, back that up, and restore it. Every request then got 401, in 4 of 4 runs.

**Cause.** A gateway registers once in a term, and the empty parent began at the term that it had had. So its backup listed no gateway, and [such a restore suspends](bug-snapshot-revives-token.md) the configured tokens. That rule had exposed the missing registration.

**Fix.** A gateway also registers if the parent's list no longer has its name.

**Cost.** None measured.

**Test.** `RestoredTokenTest.gatewayRegistersAgainAtAParentWithEmptyDisksInTheSameTerm` failed without the fix, and the script passes.
