# The command line stored what its user had not written, and the client hid an applied change

**Found by** a model-made tester, on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An unquoted `100,000` was imported as 100, if the row's last cell was empty. | Surplus empty cells were ignored. | They are an error if joining two cells also gives a valid row. | `FlowFilesTest.surplusEmptyCellIsAnErrorIfAValueMayHaveBeenSplit` |
| With `--skip-invalid`, text after a closing quote dropped all later rows, and counted as one invalid row. | The parser cannot continue there. | Nothing is imported. | `ScriptedGatewayTest.importThatSkipsInvalidRowsChangesNothingIfLaterRowsCannotBeRead` |
| In the C locale, as under cron, `Münster` was stored with replacement characters. | The JVM decodes its arguments by the locale. | Every command rejects such an argument, and names the remedy. | `ScriptedGatewayTest.argumentThatTheLocaleCannotDecodeChangesNothing` |
| The Java client threw 429, which means that nothing has changed, for a batch that had been applied. | It threw the last attempt's failure, also after a lost response. | After any attempt that was sent and got no 429, it throws a plain `IOException`. | `ScriptedGatewayTest.clientReportsOverloadOnlyIfNoAttemptMayHaveTakenEffect` |

**Cost.** A row with a surplus delimiter at its end is rejected if it is ambiguous, such as one that ends with a latency and a priority.
