# An export changed its file's owner, and replaced a dangling link

**Found by** a model-made tester, after `flow export FILE` had been [made atomic](bug-command-results.md). No release has it.

**Symptom.** An export by root left another user's file owned by root. A symbolic link to a file that did not exist yet became a regular file.

**Cause.** The temporary file got only the permissions, and a link was resolved only if its target existed.

**Fix.** The temporary file also gets the owner and the group, and links are followed one by one.

**Cost.** A user who may write the file but cannot set its owner or group overwrites it with the finished temporary file. That is not atomic.

**Tests.** `FlowFilesTest.keepsOwnerAndGroupOfReplacedFile` and `createsTargetOfDanglingLinkAndRejectsLinkCycle`.
