# A deployment's `network.json` was written in place, with mode 644

**Found by** a model-made tester, on real processes.

**How it showed.** A `network apply` that was killed left the file empty, and could not be repeated from it. Other users could read the file if the directory allowed it.

**Cause.** `init` and `network apply` used the writer of the lab's files, which truncates the file and follows the umask.

**Fix.** Both replace it atomically with a private file, like the deployment's other files. A symbolic link with that name is replaced too.

**Test.** `DeploymentTest.replacesTheNetworkFileWithAPrivateOne`.
