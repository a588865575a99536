# An installer removed the tokens of `token add`

**Found by** a model-made tester, on real processes.

**Symptom.** A token was added on the gateways' hosts. After any `replica replace --installer` or `site recover`, it got 401 from the gateway's next restart on.

**Cause.** `token add` wrote to the host's `config.json`, which the installer replaces with the master copy's.

**Fix.** It writes `added-tokens.json`, and the gateway treats those tokens as configured ones, also in a revocation and a restore. Writing both files would keep a token valid that an operator has deleted from one.

**Cost.** Whoever runs the command on the master copy must copy that file instead of `config.json`. An earlier release ignores it.

**Tests.** `TokenAddCommandTest`, and `RestoredTokensIT` for a running gateway.
